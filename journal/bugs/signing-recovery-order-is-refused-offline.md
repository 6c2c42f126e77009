# Trustees could not sign a recovery's order on members' keys offline

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** The `change sign` that `recover` prints exited 1 unless a new replica answered.

**Cause.** That command [now needs the trust file](suspect-q58-post-dated-order-undoes-a-later-one.md), and the order has no checkpoint to prove its stamp. No release had this bug.

**Fix.** The epoch's record proves a stamp up to its own entry.

**Test.** `TestARecordProvesTheStampOfItsOwnOrderOffline`.

**Cost.** None.
