# A replica that went back to 0.4.0 sealed false states under version 4

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** After `upkeep --newest-rules`, a replica restarted as 0.4.0. It served, and a delete was saved under a false seal.

**Cause.** Only the state's file kept 0.4.0 out. It fell back to an older state, and replayed the log by version 3.

**Fix.** Partial. A replica stamps its directory `cadastre archive 4` before it stores the round that opens such an epoch, or when it has caught up to one. Release 0.4.0 refuses that stamp, also in an audit's source. On an empty directory or an older copy, with an old seed, it still starts. To end that, peers would have to refuse a replica that does not know the epoch's rules, which was not tried.

**Test.** `TestAReleaseThatLacksTheRulesCannotOpenAReplicasDirectory`. None shows the part that is open, which needs the programs of 0.4.0.
