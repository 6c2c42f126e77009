# After a kill in a rewind, a dead chunk hid the saved entries on that disk

**Found by** a model following up earlier testers' leads.

**How it showed.** A mirror was killed before it removed a dead branch's segment, and then worked as usual. An audit of its
directory offered to give up the changes saved since.

**Cause.** A node reads its tail first. A copy read the segment first, and took its size from it.

**Fix.** Beyond the tree file, intact frames overrule the segment, and a segment that they contradict does not count. Dropping
such chunks when a log opens was rejected: a log with a damaged tree file opens empty, and would delete every segment. A tail that
the segment only extends hides nothing. The first script for this bug waits for the kill at `/rewind`, which cuts nothing until
the next upload. With the replicas started before that wait, it passes.

**Test.** `TestABranchLeftInASegmentDoesNotHideTheTail`, `TestAnOldTailDoesNotHideTheSegmentThatGoesOnFromIt`, and on the real
programs `TestADiskWhoseRewindWasKilledGivesAllItsSavedEntries`, which plants the segment that the kill leaves.
