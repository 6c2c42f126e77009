# With no mirrors, a recovery exited 0 and the new replicas had no document

**Found by** a model acting as tester of what the project had already suspected.

**How it showed.** A recovery from the old replicas' URLs reported `0 missing`. The only copies stayed on the disks that the runbook takes away.

**Cause.** Documents were read after the new epoch had opened, when old replicas serve no key. Unread documents did not count against the exit status.

**Fix.** With no mirrors, the seed gets every document that is in no directory, before the epoch opens. In any recovery, documents that are unread are sought once more, at every mirror too, since the audit reads only those that answered it. Any that are left give status 6, and the report stays owed. A later run adds to the seed what its new directories have. With no `--document-key`, the new log key reads the mirrors.

**Tests.** `TestRecoveryWithNoMirrorsTakesTheDocumentsFromTheOldReplicas`, `TestRecoveryIsNotOverWhileADocumentIsUnread`.

**Cost.** With no mirrors, writes stay stopped while those documents are copied. A recovery with no key now downloads the documents, after writes have resumed.
