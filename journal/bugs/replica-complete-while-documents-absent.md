# The archive was called complete while a catch-up's documents were absent

**Found by** a model acting as tester of replicas.

**How it showed.** A replica that had been frozen served the newest checkpoint with `cadastre_archive_complete` at 1, and had none of 80 new documents.

**Cause.** Only a check that failed cleared the flag.

**Fix.** A catch-up clears it before the entries come, and so does reported damage or any other request for a check. It is set again only
when nothing is asked, due or in doubt. The daily check leaves it set. After each catch-up the metric stays 0 until the whole archive is checked.

**Test.** `TestArchiveIsNotCompleteFromACatchUpUntilItsDocumentsCome`.
