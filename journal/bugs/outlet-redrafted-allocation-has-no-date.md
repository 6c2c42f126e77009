# An allocation made again from a notice's draft had no date

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** Its date was `00000000` in the delegated file, and RDAP had no `registration` event.

**Cause.** The day is read from the stamp's `seq`, and a draft's `seq` is the original's index.

**Fix.** Readers follow that index to the original, and take its date (`notice/original.go`). Exports have the log. From wording 12, an RDAP or WHOIS answer has the entry and its proof. Drafts that were saved earlier get their dates too.

**A design that was dropped.** A `seq` that carries both the order and the day would change every draft's ID. Old and new programs would then make different drafts of one notice, or need a new format.

**Cost.** A server reads such an entry once for each checkpoint at which it is asked. One that lacks it, as a follower that began from another's state does, leaves the date out.

**Test.** `TestARedraftedTransferKeepsItsDate`, which was an expected failure. No test has a draft of a draft, or the transfer log's date.
