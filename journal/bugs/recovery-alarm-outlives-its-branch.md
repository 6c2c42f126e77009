# An alarm on a branch that a recovery left out stopped the monitor for good

**Found by** a model acting as tester of the recovery.

**How it showed.** Every start raised the `wrong-seal` alarm again, at an index that had become the recovery's own record.

**Cause.** An alarm counted as dealt with only if its index was below the recovery's head.

**Fix.** An alarm notes its epoch, and any later recovery deals with it. It stays in the list. Alarms of 0.4.0 have no epoch, and go by
their index.

**Test.** `TestAnAlarmOnABranchThatARecoveryLeftOutIsDealtWith`.
