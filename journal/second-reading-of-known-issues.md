# A second reading of the tests that expected a bug

Seven tests expected a bug, and were rewritten when it became a known issue (51d50727, fed52ece). A reader who wrote
none of them compared each with its earlier form. Where a check had gone, the product was broken on purpose.
Five tests had lost a check, and all five checks are back.

| Test | What it had lost | The break | Result |
|---|---|---|---|
| The lost round | No rival of a round with a quorum of votes is saved. | A witness checks a vote against its last cosignature, and not its last vote. | The rewrite **passed**. The restored test fails in both scenes. |
| The last replica | A replica that the witnesses show to be behind gives no answer. | It starts without asking the witnesses. | The rewrite **passed**. The restored test fails. |
| Witnesses that turn slow | A long wait with no sign of life gets writes refused, even after one slow round. | One slow round doubles the leader's patience. | The restored test fails, as do two scenario files that had kept the rule. |
| The starting follower | It gives witnesses that hang their whole time. | It gives up half a second early. | Only the restored test fails, of the three about that wait. |
| The busy worker | The log says why work was done again. A timer could also end the fault before any blame. | The message gives no cause. | The restored test fails. |
| Drafted edits | Nothing. A refusal must still be plain, and all three fields must stand. | | |
| The seed's proof | Nothing. It may now give a proof, but only the true one. | | |

## The lost round

The rewrite took a saved rival for the bug's fix, and then wanted no copy of the lost change. But witnesses that vote twice
give just that result. Two quorums of votes for rival rounds are what the votes exist to prevent: the lost round's
holder could still have it escrowed. So that check was the test's point, and no expectation of the bug.

The known issue's test asks only that a later change is saved, so the same break would satisfy it. Its comment now says so.

## What a fix must face

Three known issues ask for the opposite of a restored check, in the same or nearly the same scene. That is on purpose:
each fix needs a fact that the nodes lack today, and must not pass by dropping the guard.

- **The lost round** needs proof that the voted round can never be escrowed, or a new epoch. Only a scene with that proof may allow a rival.
- **The last replica** is between two rules: reads go on in an outage, and an old disk catches up before it answers. The second stands until someone decides otherwise.
- **Slow witnesses** need a sign of life that tells them from an outage. The restored scene has none.

The follower's restored scene has no mirror, and its known issue's has three, so one fix can pass both.

The restored tests are `TestALostRoundWithAQuorumOfVotesIsSavedOnceOrNeverWhateverEndsTheWait`,
`TestTheLastReplicaTwoRoundsBehindShowsNoOldStateAndCatchesUpFromAMirror`, `TestAnOutageGetsWritesRefusedEvenJustAfterOneSlowRound`,
`TestAFollowerThatHearsNoCosignerGivesTheWitnessesTheirWholeTime` and `TestAWorkerTooBusyToTakeBatchesCostsOnlyTime`.
