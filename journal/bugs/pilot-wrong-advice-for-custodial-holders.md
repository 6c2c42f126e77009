# `rule` and `questions.txt` gave custodial holders wrong advice

**Found by** a model acting as tester of a pilot with a custodian in 0.11.0, as two leads. A test then showed them on the programs.

**How it showed.** After a ruling on the custodian's key, each custodial holder "needs a new key", though one `custodian bind` is the step. `questions.txt` asked such holders to dispute, which they have no key for.

**Cause.** Neither the findings nor the leads said who is in custody.

**Fix.** The findings mark a custodial holder, and its outcome names `custodian bind`. A question about what a custodian's key signed is passed to the registry's staff. It goes by the key, since a holder that has claimed since cannot dispute those entries either.

**Left.** The key is still shown as one holder's, and a notice still says to ask the registry for an order.

**Test.** `TestCustodialHoldersAreAskedForNeitherAKeyNorADispute`.
