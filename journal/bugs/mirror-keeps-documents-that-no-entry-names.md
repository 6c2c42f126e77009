# A mirror keeps any amount of documents that no entry names

**Found by** a model reproducing known issues.

**How it showed.** With the log key, a mirror took documents at saved indexes and far beyond the log, and kept them after a recovery.

**Cause.** Documents come before their entries, and `/add-documents` stores any that matches its own hash.

**Fix.** The mirror counts the documents that it has taken and that no entry has named since. Past 2 GiB it refuses more with 507. It deletes none,
since it cannot tell junk from a dead branch's evidence, so no saved document can be lost. The count starts afresh at each start and each epoch,
and the log key can cause neither. A leader of 0.4.0 sends all of an upload's documents first, so it cannot feed a mirror that is more than 2 GiB
of documents behind. The log key can still fill a disk with entries, and the documents that those name.

An earlier attempt had documents wait in 128 MiB of memory, to be stored with the proven entry that names them.
It [lost saved documents](core-new-mirrors-drop-fed-documents.md), and was undone.

**Test.** `TestMirrorBoundsTheDocumentsThatNoEntryNames`, and against too strict a rule `TestDocumentsThatEntriesNameUseUpNoRoom`.
