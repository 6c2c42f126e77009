# A replica that went back to 0.4.0 sealed false states under version 4

**Found by** a model acting as tester of the fixes to recovery and upkeep.

**How it showed.** After `upkeep --newest-rules`, a replica restarted as 0.4.0. It served, and a delete was saved under a false seal.

**Cause.** Only the state's file kept 0.4.0 out. It fell back to an older state, and replayed the log by version 3.

**Fix.** Partial. A replica stamps its directory `cadastre archive 4` before it stores the round that opens such an epoch, or when it has caught up to one. Release 0.4.0 refuses that stamp, also in an audit's source. On an empty directory or an older copy, with an old seed, it still starts. So a replica's TLS certificate now names the newest rules that it knows, and its peers refuse every call from one that lacks the epoch's. It gets no vote, and its own does not count. Still open: a majority of replicas that all go back in that way runs none of this code.

**Cosigners cannot close it.** They are the only nodes of a later release in that run. They keep no state, so they cannot check a seal, and would have to tell the leader's release.
A leader of 0.5.0 must go on working under version 4, while nodes upgrade one at a time. For a round with no documents, its code sends the same requests as that of 0.4.0, and takes the same replies. What was weighed:

| Option | Why not |
|---|---|
| Demand that a term names the rules that its leader knows | It refuses every leader of 0.5.0. It is the right rule for any version after 4. |
| Demand that only once a cosigner has heard such a term | In a rolling upgrade the lead returns to replicas of 0.5.0, and each would stop writes for its turn. Waiting until all are upgraded would stop writes for good if they went back to 0.5.0, which is safe and far likelier. |
| A mirror sends a challenge that names another node, which 0.4.0 signs and 0.5.0 will not | It was built, and lost: see below. |
| Serve the epoch's record in a form that 0.4.0 cannot read | Clients and cosigners of 0.4.0 must go on following epochs, and a trust file carries the record too. |

**The attempt.** "Send a decoy challenge to a leader that does not name its rules" had a leader of this release name its rules. A mirror answered any other's first call of a term with such a challenge, and refused whoever signed it. On the real programs:

| Run | Without it | With it |
|---|---|---|
| The known issue's script | Fails | Passes |
| The same, with that one reply lost at two mirrors | | 0.4.0 saves the delete |
| Three replicas of 0.6.0 restart, with near mirrors | A write is saved after 0.3 s | 0.4 s |
| The same, with round trips of 2 s to the mirrors | After 7.8 s | None in 150 s, and 39 changes of leader |

A leader of 0.5.0 or 0.6.0 takes the challenge for a failing mirror, resigns before its second try has ended, and the next is challenged too. So the attempt stops writes in a rolling upgrade, and does not close the bug. It was reverted.

**Why no check at a cosigner is sound.** It would have to pass some exchange with 0.5.0 that 0.4.0 can never have. For a round with no documents, these are all the differences in what a leader sends to cosigners and takes from them, from a comparison of `witness/cosign`, `mirror/pusher.go`, `mirror/feed.go`, `archive/remote.go` and `replica/collect.go`:

| 0.5.0 | 0.4.0 looks the same if |
|---|---|
| Sends nothing after a challenge that names another node, and later begins its push again | That reply is lost |
| Reads good records before a bad one in `/epochs` | Its trust file has the record, or another node gave it |
| Waits longer for a call, and abandons fewer | Its link is quicker or slower |

Its only new requests, `/takes-until` and `?until=`, need over 9 MiB of documents, which a cosigner cannot call for. So each exchange with 0.5.0 is also one with 0.4.0 on a network that loses or delays replies, and a cosigner that must pass the first passes the second.
Only a version of the rules that 0.5.0 and 0.6.0 do not know lets cosigners demand more.

**Test.** `TestAReleaseThatLacksTheRulesCannotOpenAReplicasDirectory`, `TestPeersRefuseAReplicaThatLacksTheEpochsRules`.

**Since 0.8.0.** Release 0.4.0 cannot read the record of an epoch whose rounds are escrowed, so it cannot lead one. In an older epoch the case stands, but no node may run a release before 0.7.0 any more. The script that built 0.4.0 to show it is in commit 9f1ea945, under `internal/e2e/known`.
