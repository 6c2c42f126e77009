# A replica held a whole pack of documents in memory for each request

**Found by** a model acting as tester of disks.

**How it showed.** One backup of 256 MiB of evidence took the replica from 50 to 950 MiB. Of three at once, some got 429, did not ask again, and were signed with no documents.

**Cause.** The adapter between the archive's handler and the replica's server collects a reply until the handler flushes, and it never did.

**Fix.** The handler flushes its header first, so the pack is streamed. Each stream counts as two documents against its address's memory. A reader asks again after a 429.
The list of verdicts, which anyone may ask for, had the same fault and is streamed too.

**Test.** `TestAPackIsStreamedAndNotHeldInMemory`, `TestABusyNodeIsAskedForItsDocumentsAgain`.
