# A replica that went back to 0.4.0 sealed false states under version 4

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** After `upkeep --newest-rules`, a replica restarted as 0.4.0. It served, and a delete was saved under a false seal.

**Cause.** Only the state's file kept 0.4.0 out. It fell back to an older state, and replayed the log by version 3.

**Fix.** Partial. A replica stamps its directory `cadastre archive 4` before it stores the round that opens such an epoch, or when it has caught up to one. Release 0.4.0 refuses that stamp, also in an audit's source. On an empty directory or an older copy, with an old seed, it still starts. So a replica's TLS certificate now names the newest rules that it knows, and its peers refuse every call from one that lacks the epoch's. It gets no vote, and its own does not count. Still open: a majority of replicas that all go back in that way runs none of this code.

**Cosigners cannot close it.** They are the only nodes of a later release in that run. They keep no state, so they cannot check a seal, and would have to tell the leader's release.
A leader of 0.5.0 must go on working under version 4, while nodes upgrade one at a time. For a round with no documents, its code sends the same requests as that of 0.4.0, and takes the same replies. What was weighed, and not built:

| Option | Why not |
|---|---|
| Demand that a term names the rules that its leader knows | It refuses every leader of 0.5.0. It is the right rule for any version after 4. |
| Demand that only once a cosigner has heard such a term | In a rolling upgrade the lead returns to replicas of 0.5.0, and each would stop writes for its turn. Waiting until all are upgraded would stop writes for good if they went back to 0.5.0, which is safe and far likelier. |
| A mirror sends a challenge that names another node, which 0.4.0 signs and 0.5.0 will not | Only silence would show the good release, so one lost reply lets the bad one in. Each election of 0.5.0 would begin with a false alarm. |
| Serve the epoch's record in a form that 0.4.0 cannot read | Clients and cosigners of 0.4.0 must go on following epochs, and a trust file carries the record too. |

**Test.** `TestAReleaseThatLacksTheRulesCannotOpenAReplicasDirectory`, `TestPeersRefuseAReplicaThatLacksTheEpochsRules`. The script of this name in `internal/e2e/known` shows the part that is open, and is expected to fail. It builds 0.4.0 from the repository's history.
