# A replica that a recovery had left behind confirmed a change that was set aside

**Found by** a model acting as tester of the members' commands.

**How it showed.** `change submit` gave the old receipt and status 0.

**Cause.** Only reads asked the other nodes when a checkpoint was old.

**Fix.** A write does too, and is sent again if there has been a recovery.

**Test.** `TestAnOldReplicasReceiptDoesNotHideARecovery`.

**Cost.** A receipt under a checkpoint that is over 3 s old waits for that survey.
