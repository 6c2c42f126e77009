# After a dense dead branch a ruling's `since` fell into the epoch before

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** `from` was 10 and not 258, and an honest change was voided.

**Cause.** That of [dense-dead-branch-drops-a-saved-round](dense-dead-branch-drops-a-saved-round.md).

**Fix.** The same as there.

**Test.** `TestADenseBranchThatWasGivenUpCrowdsOutNoCheckpoint`, seen failing, and the tester's script.
