# `backup check` took a cut-off replica's word for the signer

**Found by** a model acting as tester of the fixes to erasures, backups and audits.

**How it showed.** The only replica in reach had stopped before a registrar was removed. The check passed that key's backup with no warning.

**Cause.** It compared the answer only with the backup's checkpoint, which the signer chooses.

**Fix.** An answer over 15 s old confirms nothing, so the check warns.

**Test.** `TestAnOldAnswerDoesNotConfirmABackupsSigner`, seen failing.

**Cost.** It also warns without a quorum of witnesses, or if its own clock is fast.
