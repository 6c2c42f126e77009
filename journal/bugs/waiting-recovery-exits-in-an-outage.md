# `recover --wait` exited if a quorum or a new replica was away

**Found by** [cuts of power on one machine](../separate-machines.md#first-on-one-machine): 12 runs of 40 had to be started again, some with writes stopped. The manual called this a limit.

**Cause.** It waited only for signatures.

**Fix.** Once it has waited, or writes are stopped, a refusal for want of a quorum is shown and the recovery runs again. The seed is offered for ten minutes while half of the replicas or more lack it.

**Test.** `TestAWaitingRecoveryOutlastsTheAbsenceOfAQuorumAndOfItsReplica`.
