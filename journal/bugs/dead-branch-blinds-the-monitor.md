# The monitor dated a lapsed sale by a branch that was given up

**Found by** a model acting as tester of the operator's tools.

**How it showed.** After such a recovery, a sale that was logged 8 s after its expiry raised no alarm. [Audits](dead-branch-undates-later-sales.md) had the same bug in another form.

**Cause.** The monitor's timeline has no head, so it took every checkpoint to be inside the log, and dated the sale before the recovery.

**Fix.** `inHead` also rules out a checkpoint that is longer than the head on which the next epoch opened. That needs only the trust file.

**Test.** `TestABranchThatWasGivenUpDatesNoLaterSale`, seen failing. The tester's script passes.
