# A forged file got the same amber notice as a picture

**Found by** a model tester, in Chromium on 0.17.0: one of the page's smaller faults.

**How it showed.** Both were "That cannot be used".

**Cause.** There was one kind of error for both.

**Fix.** A file that claims to be a proof, and fails, is red.

**Test.** `TestAnyoneCanLookUpAndVerify` and `TestABadCertificateKeepsNoFileFromBeingJudged`.
