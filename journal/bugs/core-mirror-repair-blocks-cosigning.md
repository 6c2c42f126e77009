# A mirror cosigned nothing while it repaired itself from a slow or silent copy

**Found by** a model acting as tester of the core, on release 0.5.0. Its script was lost, so the bug was reproduced by the test below.

**How it showed.** Rounds waited for as long as the copy was waited for, 15 s for each request to a silent one.

**Cause.** Three repairs asked the network under a lock that writers need:

| Repair | Held | Which stopped |
|---|---|---|
| A log shorter than the last checkpoint cosigned | The mirror's lock | Every call of a round |
| A damaged tail, whose entries were borrowed a second time | The log's lock for appends | Appends and flushes, on a replica too |
| A damaged segment | The log's lock for its files | Sealing, and so a rewind or a hole |

**Fix.** Each fetches with no lock, and then takes it to check that the log has not changed, and to write. The leader's push and the refill may race,
since within an epoch both extend the same tree. Whichever ends first ends the other. Sealing a tail that is both full and damaged still asks peers under the
lock for files, but no longer under that for appends.

**Test.** `TestMirrorCosignsWhileItRefillsFromASilentCopy`, `TestRepairFromASilentCopyHoldsUpNoWriter`.
