# An earlier epoch's dead branch made the ruling on offer drop a saved round

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** A recovery gave up 700 checkpoints. In the next epoch a saved round was held by one mirror alone, and the ruling on offer dropped it, though every witness retained it. The same bug [misdated sales](dense-dead-branch-misdates-sales.md) and [made `since` early](dense-dead-branch-makes-since-early.md).

**Cause.** A dead branch's checkpoints have the same sizes as the next epoch's, and `/retained` samples by size. 23 of 24 samples were dead, so the bisection gained one checkpoint a round, and ended after eight.

**Fix.** `/retained` takes `kept`, which leaves out checkpoints past the head on which the next epoch opened. Every question of an audit gives it. Witnesses of earlier releases pass over it, so the fix needs them upgraded.

**Test.** `TestADenseBranchThatWasGivenUpCrowdsOutNoCheckpoint`, seen failing, and the tester's script.
