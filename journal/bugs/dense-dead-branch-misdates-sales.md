# After a dense dead branch an honest sale was called lapsed

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** `audit` exited 4 and `recover` was refused for a sale that every witness showed in time.

**Cause.** [The first fix](dead-branch-undates-later-sales.md) bisected past dead checkpoints, and its test had too few live ones to show that this stalls. See [the bug's worst form](dense-dead-branch-drops-a-saved-round.md).

**Fix.** The same as there.

**Test.** `TestADenseBranchThatWasGivenUpCrowdsOutNoCheckpoint`, seen failing, and the tester's script.
