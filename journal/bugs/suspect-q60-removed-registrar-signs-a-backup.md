# `backup check` passed a backup that a removed registrar signed

**Found by** a model acting as tester of earlier suspicions.

**How it showed.** The staff replaced the registrar's key. The old key then backed up a copy of the log from before that, and the check exited 0 with no warning.

**Cause.** The check took the pool's contacts from the backup's own log, whose end the signer chooses.

**Fix.** Without `--signer`, it also looks up the pool, with a proof, and refuses a signer that is no registrar now. If no replica answers, at a checkpoint as new as the backup's, it warns and sets `signer_unconfirmed`.

**What no check can tell.** Such a backup has the same bytes as an honest one that the key made before its removal. So the honest one needs `--signer` too, as after a recovery. Offline, the check has the same input whether or not the key was removed. A refusal there would fail every check before a restore.

**Test.** `TestCheckRefusesARemovedRegistrarsBackupOfAnEarlierCopy`, seen failing.

**Cost.** The check uses a client's memory, and waits up to 15 s for a registry that is down.
