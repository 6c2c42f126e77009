# After another audit, `notices` sent out earlier incidents as new

**Found by** a model acting as tester of the recovery.

**How it showed.** The first incident's holders got notices and drafts under the second.

**Cause.** The findings beside the certificate were the monitor's, and a head that differed made no verdict earlier.

**Fix.** The incident's own folder is used when there is one, and findings of another head are refused.

**Test.** `TestAnEarlierRecoveryNeitherUnmarksAHistoryNorIsToldAgain`.
