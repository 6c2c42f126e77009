# WHOIS `-M` listed an object twice across pages, and `-b` inherited nothing with it

**Found by** a model acting as tester of the clients. The model that fixed it found the omissions below.

**How it showed.** After the middle of a block was sold, its upper part came on page 1 with its record, and on page 2 as a bare holding. `-b -M` showed no inherited mailbox.

**Cause.** Pages go by the names of records, so the upper piece came early, and the later page did not know of it. For the same reason `-m` jumped past that
piece and left out the part that was sold, and a piece beyond its page's holdings was shown with no holder. Mailboxes were inherited only in covering queries.

**Fix.** In version 3 of the wording, a later page asks what covers an object before listing it, `-m` jumps only over an object that it has reached, and a holder
that the page does not show is asked for. `-b` asks what covers each object, on pages of about 25. Those queries lengthen proofs, so an answer is refused past 16 MiB of them.

**Test.** `TestPagesListEachObjectOnceAfterASale`, `TestListedObjectsInheritTheirAbuseMailbox`.
