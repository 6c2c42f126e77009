# The old operator's key outlived a recovery that named no operator

**Found by** a model acting as tester of what the project had already suspected.

**How it showed.** A new replica with its old bare `--operator` flag let that key pause transfers and read new members' personal data.

**Cause.** On an empty disk, a replica dated a bare key to the present epoch unless the record named operators.

**Fix.** On an empty disk a bare key is the founding's, at replicas as at mirrors, and the special case is gone. It [had been kept](old-operator-key-outlives-a-recovery.md) for scripts that bring their own keys. Those write `KEY@EPOCH`, as the node's warning says.

**Tests.** `TestBareKeyOnAnEmptyDiskIsFromBeforeTheRecovery`.

**Cost.** A new bare key that the record does not name counts for nothing on an empty disk. The drill now dates the key that it makes.
