# A bad certificate in a folded field had every file refused

**Found by** a model tester, in Chromium on 0.17.0: row W23 of the page's faults.

**How it showed.** The field could not be cleared.

**Cause.** Its error ended the whole call.

**Fix.** The file is judged without it, under a warning that names it, and a button clears the field.

**Test.** `TestABadCertificateKeepsNoFileFromBeingJudged`.
