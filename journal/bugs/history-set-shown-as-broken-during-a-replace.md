# `as-set show` called a sound set broken while it was being replaced

**Found by** a model acting as tester of clients' histories.

**How it showed.** A slow reader of 20,000 members got "must be signed again" for each listing that a replacement overlapped.

**Cause.** It read the list at one checkpoint and each page at a later one, by which the old pages were deleted.

**Fix.** Under [version 7](../rules-7.md), `set:NAME` is one proof. Before it, `draft.Members` calls a page missing only if the list's record has not been written since, and otherwise starts again. There an `add` that races with a replacement can still fail with those words, in place of its `conflict`.

**Test.** `TestASetIsShownWholeWhileItIsReplaced`, seen failing, and `TestEverySetThatALeaderAdmitsIsOneProofThatClientsRead`. The script exits 0.

**Cost.** One lookup can have a proof of over 6 MiB. It takes its turn as other long ones do.
