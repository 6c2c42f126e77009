# An old disk served reads from below an upkeep's head

**Found by** a model acting as tester of the fixes to the nodes.

**How it showed.** A replica was restored from a backup, with its peers and mirrors down. The witnesses showed it a later upkeep's record, and it answered RDAP from before that record's head.

**Cause.** Only checkpoints and rounds counted as signs of saved history, and none had followed the upkeep.

**Fix.** An upkeep's head counts too, if the replica's log is shorter.

**Test.** `TestOldDiskGoesByTheHeadOfAnUpkeep` in `internal/replica`.
