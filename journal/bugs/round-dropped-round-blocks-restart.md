# After an upkeep dropped two open rounds, a restarted replica exited or hung

**Found by** a model acting as tester of cosigning, the head and upkeeps.

**How it showed.** An upkeep's record took the place of two overlapping rounds. Each replica that was restarted before its Raft log was compacted exited and blamed an intruder, or waited for ever. A rolling restart stopped writes for good.

**Cause.** A start loads the saved checkpoint, and then applies Raft's log again. A round was skipped only if it started below the saved size. The second dropped round starts at the end of the first, which can be at or past that size.

**Fix.** The replica keeps the `trail`: the trees that Raft's commands alone lead through. A round is skipped if its branch parts from the line before the saved state. No snapshot is taken between two such rounds, or the second would be left without the first. Disks of 0.11.0 start, since the trail comes from the commands that they hold.

**Tests.** `TestRoundsThatAnUpkeepDroppedAreSkippedAfterARestart`, and the invariant `TestAnyReplicaCanRestartAtAnyStepOfAnUpkeep`, of which three seeds of six failed on 0.11.0. Both are in `internal/replica`.

**Cost.** A compaction can be put off once.

**Not taken.** Naming the epoch in a round's command: a replica of 0.11.0 would refuse the longer command, and exit. What is left is a follower on which 0.11.0 compacted exactly between the two rounds. It waits or exits until the others have written past them, or until its `raft/` is removed.
