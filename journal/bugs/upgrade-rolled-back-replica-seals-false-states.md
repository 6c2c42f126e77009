# A replica that went back to 0.4.0 sealed false states under version 4

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** After `upkeep --newest-rules`, a replica restarted as 0.4.0. It served, and a delete was saved under a false seal.

**Cause.** Only the state's file kept 0.4.0 out. It fell back to an older state, and replayed the log by version 3.

**Fix.** Partial. A replica stamps its directory `cadastre archive 4` before it stores the round that opens such an epoch, or when it has caught up to one. Release 0.4.0 refuses that stamp, also in an audit's source. On an empty directory or an older copy, with an old seed, it still starts. So a replica's TLS certificate now names the newest rules that it knows, and its peers refuse every call from one that lacks the epoch's. It gets no vote, and its own does not count. Still open: a majority of replicas that all go back in that way runs none of this code.

**Test.** `TestAReleaseThatLacksTheRulesCannotOpenAReplicasDirectory`, `TestPeersRefuseAReplicaThatLacksTheEpochsRules`. None shows the part that is open, which needs the programs of 0.4.0.
