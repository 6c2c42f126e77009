# After an upkeep replaced one that never opened, a restarted replica exited at every start

**Found by** a model acting as tester of cosigning, the head and upkeeps.

**How it showed.** Epoch 2 never opened, and epoch 3's round took its place. After a compaction and a restart, each replica said that the record of epoch 3 does not follow epoch 1, and blamed an intruder.

**Cause.** A snapshot held only the rounds of the line. The record of epoch 2 was in none of them, and lived in memory alone.

**Fix.** A snapshot also holds the round of each replaced upkeep, which 0.11.0 can read too. A replica that meets a gap in the records, as in a snapshot of 0.11.0, looks in the rounds that it has dropped, and then asks its peers, the trust file and the cosigners. If none has the record it says so and tries again.

**Tests.** `TestUpkeepThatReplacedAnotherOutlastsACompaction`, which tries each source by itself but for the trust file, and `TestAnyReplicaCanRestartAtAnyStepOfAnUpkeep`, in `internal/replica`.

**Cost.** None. The format is unchanged.
