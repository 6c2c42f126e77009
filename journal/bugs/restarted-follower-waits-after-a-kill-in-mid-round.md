# A follower with a sound directory is silent after a kill in mid-round, while the mirrors are down

**Found by** a model tester's second reading of the fixes after release 0.18.0, which saw that a test had lost this case.

**How it shows.** The witnesses have signed a round that no upstream shows, and the mirrors can neither complete it nor rule it out. A follower that restarts answers nothing until a mirror or a leader is back. Release 0.18.0 answered.

**Cause.** A fix caused it: 1c3c1a24. The follower cannot tell its directory from one that was restored, or was full, just before it served that round.

**Fix.** To answer from the round before would let that other follower go back. So the replicas complete the round. Each witness keeps the mirrors' cosignatures of it, which nobody had asked for. Replicas now also do so under a leader, which cannot save anything without the mirrors.

**Test.** `TestReplicasServeTheWitnessesLastRoundAfterAKillInMidRoundWhileTheMirrorIsDown`. It takes the place of the follower's own known issue, whose upstreams never show the round, as those of a restored snapshot would not.

**Still open.** If the leader dies between its calls, 16 to 24 of 40 witnesses may have cosigned. That makes no note, and [does not rule one out](../reads-at-a-start.md#what-nobody-can-tell): `TestKnownIssueAFollowerWithASoundDirectoryAnswersAfterAKillAmongTheCosignatures`. Not tried: a leader could pass the escrowed note on to the rest.
