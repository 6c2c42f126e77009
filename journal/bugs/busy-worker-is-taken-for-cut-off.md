# A busy worker is taken for cut off, and its work is done again

**Found by** a model that compared the manual's limits with its promises.

**How it shows.** With 29 empty workers and three that had the log, [one of the three was set aside](../shuffle.md). The result was right, and late. The manual called this a limit.

**Cause.** Its batches wait behind the others' reads of its disk, and about 5 s without a batch count as a cut link.

**Fix.** A worker whose batches are late is pinged. If it replies it gets 15 s, and otherwise 4 as before. One that is busy for longer still has its work done again.

**Test.** `TestABusyWorkerIsNotTakenForCutOff`. `TestAWorkerTooBusyToTakeBatchesCostsOnlyTime` demands the right result.
