# Replicas with current disks refused reads after an upkeep whose head was an open round

**Found by** a model acting as tester of the core. It came with [an earlier fix](old-disk-serves-below-an-upkeeps-head.md).

**How it showed.** The upkeep's epoch could not open yet. Two replicas of five restarted with the whole log, logged "this disk is old", and answered 503 until a majority was back.

**Cause.** The check looked for the head among the open rounds in memory. After a start those return only under a leader.

**Fix.** It looks in the archive too, as `forgotRound` does.

**Test.** `TestADiskThatHoldsAnUpkeepsHeadAsAnOpenRoundIsNotCalledOld`.
