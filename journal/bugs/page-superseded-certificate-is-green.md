# A superseded certificate was plain green

**Found by** a model tester, in Chromium on 0.17.0: row W13 of the page's faults.

**How it showed.** No request was made, though the screen said so. Altered `#vouches` lines passed unremarked.

**Cause.** Only receipts, histories and notices had the registry asked.

**Fix.** Certificates and notices are judged against the newest chain, and are amber after a later recovery, or if no replica answers. The `#vouches` lines are unsigned comments on which no verdict rests, and are now listed as not proven. They are still not checked.

**Test.** `TestAMemberSeesAForgeryAndVerifiesItsRecovery`.
