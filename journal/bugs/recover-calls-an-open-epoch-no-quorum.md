# `recover` asked for more cosigners when its epoch was open already

**Found by** a model reproducing known issues.

**How it showed.** The epoch had served, and the certificate and seed were lost. With every witness and mirror up, `recover` refused as `no-quorum`, said that a witness might lie, and advised bringing more online.

**Cause.** Cosigners that have moved on never sign the opening again, and every failure to collect its cosignatures had that one cause.

**Fix.** After such a failure the witnesses are asked where they are. If so many are past the opening that one is honest and the rest are no quorum, the cause is `epoch-open`, with the ways on.

**Test.** `TestARecoveryThatLostEveryCopyOfItsOpeningSaysThatTheEpochIsOpen`.
