# A dispute's "later entries" took earlier ones, and those of other keys

**Found by** a model tester, in Chromium on 0.17.0: one of the page's smaller faults.

**How it showed.** They were signed as given.

**Cause.** Nothing compared them with the thefts.

**Fix.** Each must be signed by a key that is marked stolen, from its theft on.

**Test.** `TestAMemberFindsATheftAndDisputesIt`.
