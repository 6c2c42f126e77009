# A resumed recovery gave entries up, and certified a state that still had them

**Found by** a model acting as tester of the replay.

**How it showed.** Entries from before the saved progress, in the same chunk, were destroyed. The record gave them up, and `verify
--log` called the certificate wrong.

**Cause.** The record's holes came from the reader, which reads a chunk from its start. The state came from the progress, which
had applied those entries.

**Fix.** An audit goes on only if the log's holes are exactly the gaps of its result, and otherwise replays afresh. A waypoint is
used only if it has the gaps of the progress.

**Test.** `TestEntriesThatAreGivenUpLeaveTheSavedState`, `TestAWaypointWithOtherGapsIsNotBuiltOn`.
