# A backup of a healthy node lacked a document that was erased while it ran

**Found by** a model acting as tester of the fixes to mirrors, seeds, backups and erasure.

**How it showed.** While a member erased documents, `backup` and `backup check` exited 4 and counted them as missing.

**Cause.** A backup takes its checkpoint first and the documents later, and only an erasure below that checkpoint excuses an absent document.

**Fix.** If the node's later entries erase a missing document, the backup waits up to 30 seconds for a checkpoint that covers them, and extends itself to that. It does so up to 16 times, and rereads only the segments that grew. Believing the node's list of erasures would let whoever has its disk hide a loss. Starting again would never end on a long log with frequent erasures. A backup does not follow the node into another epoch: if one opens meanwhile, it still exits 4.

**Test.** `TestADocumentErasedDuringABackupIsNotMissing`.
