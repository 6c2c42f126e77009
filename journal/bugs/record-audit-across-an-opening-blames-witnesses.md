# An audit that an epoch's opening overtook said that the witnesses did not answer

**Found by** a model tester (`record-audit-across-an-opening-blames-witnesses`).

**How it showed.** Three audits ran in a loop beside recoveries, with every node up. At about one opening in five, one ended
with `no-quorum` and "check the network and the trust file". Once it also threw its saved progress away.

**Cause.** An audit learns the chain, and then asks the cosigners for the head. Those that had opened the next epoch in between
counted as silent, and the chain was not learnt again.

**Fix.** If no head is settled and a cosigner claims a later epoch, the audit learns the chain again. If that grows, it asks
again, before it touches its progress. Each turn needs a new signed record, so a false claim costs one round of questions.

**Test.** `TestAnAuditThatAnOpeningOvertakesLearnsTheNewEpoch`, in which the cosigners show the record only when asked again.

**Not changed.** `trustee check`, `trustee vouch` and an upkeep ask for the head by other paths, which were not tried.
