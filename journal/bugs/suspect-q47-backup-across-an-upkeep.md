# A backup that spanned an upkeep counted an erased document as missing

**Found by** a model acting as tester of what the project had already suspected.

**How it showed.** The log key was rotated and a member erased its details while a backup ran. It exited 4.

**Cause.** A backup follows its source to a checkpoint that has the erasure, but gave up at another epoch.

**Fix.** It follows across upkeeps, and stores their records. It still stops at a recovery, which may not continue its log.

**Tests.** `TestADocumentErasedDuringABackupIsNotMissing`.

**Cost.** None. The other half of Q47, an audit with over 1,048,576 absent documents, was not attempted.
