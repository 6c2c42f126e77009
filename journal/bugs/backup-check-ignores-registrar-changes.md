# The check of a backup ignored changes of the registrar's keys

**Found by** a model acting as tester of the fixes to the client.

**How it showed.** After a rotation, the removed key's backup passed and the new key's failed.

**Cause.** Only the latest founding or recovery record was consulted.

**Fix.** The check applies the pool's changes of contact in the log that it reads anyway, under the rules. A wrong signer is therefore reported only after the whole log is read.
A removed key can still sign a backup that ends before its removal.

**Test.** `TestCheckFollowsTheRegistrarsOwnChangesOfKey`.
