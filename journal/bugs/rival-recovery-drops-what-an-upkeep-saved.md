# The way past two records dropped a change that an upkeep's opening had saved

**Found by** a model acting as tester of the fixes to recovery. The fix for `known-k17-two-records-stick-the-registry` caused it, and it was never released.

**How it showed.** An upkeep and a recovery were both signed for one epoch. The upkeep opened, which saved the open round in its head. With one witness down, the recovery's
team went on from its own, shorter record, and the change was gone.

**Cause.** A cosigner took "nothing past the opening" for "no change". The check before the fence needed a whole quorum to reply.

**Fix.** A cosigner that has cosigned its record's opening moves only to a record with the same head, or a longer one. And nothing is fenced while the witnesses on the other
record, with the silent ones, could be a quorum. A cosigner has no proofs, so it cannot tell a longer head on another branch. There only the second check stands, and liars can pass it. A recovery [has since come to ask for a ruling](equal-heads-stick-two-records.md) on such a branch.

**Test.** `TestAGateLeavesItsRecordOnlyIfItsTrusteesSaySoAndItCosignedNoChange`, one case of which had asserted the bug, and `TestARecordThatMayHaveOpenedIsNotLeftWhileWitnessesAreSilent`.
