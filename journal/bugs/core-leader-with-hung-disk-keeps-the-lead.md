# A leader whose disk hung outside one fsync kept the lead

**Found by** a model acting as tester of the core.

**How it showed.** With the leader's `write` or its compaction hung, no change was saved and the status showed no problem.

**Cause.** Only the append's fsync was timed.

**Fix.** The whole write is timed, with its wait for a compaction, and the machine counts as busy while it makes a snapshot. A compaction that holds a
write up for 800 ms can therefore move the lead.

**Test.** `TestWriteThatWaitsBehindACompactionCountsAsOpen` in `internal/replica/consensus`.
