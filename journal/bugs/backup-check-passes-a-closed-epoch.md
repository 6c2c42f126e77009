# `backup check` passed a backup that could start no replica

**Found by** a model that read the manual's caveats for wrong answers by default.

**How it showed.** A backup from before a recovery was checked with status 0. The manual promised a warning, but with the trust file of the founding there was none.

**Cause.** Only `backup` gave status 4 for that, or for missing verdicts. And the check looked for a later recovery only in the trust file and the backup, though it asked the registry about the signer.

**Fix.** Both commands give the same statuses. The check always asks the registry, and goes by the records that it proves. If the registry does not answer, it says so.

**Test.** `TestEveryKindOfBackupRestoresARecoveredRegistry`. With only the first part of the fix, it still failed.
