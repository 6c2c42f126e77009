# When all workers were slow to open a replay, the first got every shard

**Found by** CI, where `TestKilledWorkerCostsOnlyItsOwnWork/mid-finish` failed once.

**How it showed.** All four workers took over 2 s to open their sessions. Two answered at 2.4 s and got all the shards. The worker that the test was to kill came 0.8 s later, ran no shard, and was never asked to finish one. Verdicts were right, but such a replay uses only a part of its pool.

**Cause.** `reviewNodes` waits for stragglers so that the first to answer does not get every shard. It counted that wait from the start of the replay, so it was over before anybody had answered.

**Fix.** The wait counts from the first answer, as the greeting's does, and is the same `stragglerPatience`. The fault test is unchanged.

**Cost.** A worker that greets and then hangs delays the start by 3 s, and not 2.

**Test.** `TestFirstOfSeveralSlowWorkersDoesNotGetEveryShard`, seen failing.

**Wrong guess.** That the test needed fewer scenes at once. It passed with 32 scenes on 12 busy cores, before and after.
