# A busy worker is taken for cut off, and its work is done again

**Found by** a model that compared the manual's limits with its promises. It is **open**.

**How it shows.** With 29 empty workers and three that had the log, [one of the three was set aside](../shuffle.md). The result was right, and late. The manual called this a limit.

**Cause.** Its batches wait behind the others' reads of its disk, and about 5 s without a batch count as a cut link.

**Fix.** None yet. Give batches their own turn, or count a worker's other answers as signs of life.

**Test.** `TestKnownIssueABusyWorkerIsTakenForCutOff`. `TestAWorkerTooBusyToTakeBatchesCostsOnlyTime` still demands the right result, and no longer the blame.
