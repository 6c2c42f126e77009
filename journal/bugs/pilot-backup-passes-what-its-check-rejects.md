# `backup` exited 0 for a backup that its check called no backup

**Found by** a model acting as tester, as `pilot-backup-passes-what-its-check-rejects`.

**How it showed.** After a recovery the job kept its key. `backup` exited 0, and `backup check` 1, as it did for every honest backup from before a recovery.

**Cause.** Only the check judged the signer, and it failed as for a missing backup. But the checkpoint proves the history, whoever signed.

**Fix.** Both judge the signer by one method, and a doubt gives status 4. A present trustee's key, and an operator's that the latest recovery names, need no `--signer`. Any other operator's key is known only to the node's settings, so a backup from a URL exits 0 and prints the `--signer` for its check.

**Test.** `TestBothCommandsKnowABackupOfAClosedEpochAndOneByARetiredKey`, and the test of a rotation in package `backup`, which compares the two summaries. Three older tests wanted an error for a doubtful signer, and now want that doubt.

**Cost.** A job that signs a directory's backup with a key that holds no office now exits 4.
