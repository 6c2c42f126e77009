# A custodian whose power had ended still wrote AS sets

**Found by** a model that tested the repair of a [former custodian's key](depot-recovery-revives-a-retired-custodian.md). 0.13.0 shows it too.

**How it showed.** A former custodian's key changed the set of a holder that the appointment had passed over. So did the present one's, once a claim had begun.

**Cause.** Set changes have an admission of their own, which never asked about custody.

**Fix.** It asks `custodianStillActs`, as every other change does.

**Test.** `TestACustodianWhosePowerHasEndedWritesNoSet`, seen failing.
