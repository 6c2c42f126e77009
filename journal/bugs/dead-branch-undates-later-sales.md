# A branch that was given up kept later sales from being dated

**Found by** a model acting as tester of the operator's tools.

**How it showed.** After a recovery gave up a branch that witnesses had signed, one honest sale whose expiry had passed made `audit` exit 2. The next recovery was refused after its fence, for want of witnesses, with all of them up. [The monitor](dead-branch-blinds-the-monitor.md) had the same bug.

**Cause.** Witnesses list checkpoints by epoch and then by size. So the first one past an index was of the dead branch, and `askAround` looked no further.

**Fix.** When either neighbour is of an earlier epoch and outside the head, the witness's checkpoints are bisected, counting only those inside it. That takes a few more round trips, for indexes that the branch covered.

**Test.** `TestABranchThatWasGivenUpDatesNoLaterSale`, seen failing. The tester's script passes.
