# A copy with no cosigned note gave no rewind

**Found by** a model acting as tester, as `rewind-drops-a-trustees-vouched-copy`. The loss is older than the first [rewind](../rewinds.md), 50a96b5d, but that fix's rule would have made it permanent.

**How it showed.** A trustee's copy had 816 entries, and the best cut kept 309. A backup with a stripped note gave none.

**Cause.** Points came only from notes and records' heads.

**Fix.** The checkpoints that witnesses retain count as their cosignatures do.

**Test.** `TestABackupWhoseNoteWasStrippedIsKeptOnTheWitnessesWord` and `TestRetainedRowsGiveAPointOnlyFromThoseWhoAnsweredUnderThatRecord`.

**Cost.** A draft cannot carry that evidence, so each trustee signs such a rewind by its own check. A list of cuts waits for every witness that is up, if a source ends before the latest record.

That fix and its test are in 13c1e102, which was reverted too.
