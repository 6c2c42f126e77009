# No upkeep could replace an epoch whose witnesses were out of reach

**Found** by a model acting as tester of the fixes to replicas, on the real programs. No release has it.

**How it showed.** The replicas reached only two of an upkeep's four new witnesses. `status` said that no mirror answered, and a second upkeep timed out on every run, so writes stayed stopped.

**Cause.** The first round [waits for the holds](cluster-witnesses-with-the-record-miss-the-holds.md), and that wait blocked every call of the collector. So the leader never heard of the second fence. It resigned after each search for a lost round, just before it would have taken the record.

**Fix.** `cosign.Options.Ready` holds back only the calls that could give a vote or a cosignature. Meanwhile each cosigner is asked for its health and for a fence.

**Test.** `TestALeaderThatCannotLeaveTheHoldsWithAnEpochHearsOfItsFence`.
