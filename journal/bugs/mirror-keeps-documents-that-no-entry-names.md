# A mirror keeps any amount of documents that no entry names

**Found by** a model reproducing known issues.

**How it showed.** With the log key, a mirror took documents at saved indexes and far beyond the log, and kept them after a recovery.

**Cause.** Documents come before their entries, and `/add-documents` stores any that matches its own hash.

**Fix.** None: the bug is open. One attempt had them wait in 128 MiB of memory, to be stored with the proven entry that names them.
It [lost saved documents](core-new-mirrors-drop-fed-documents.md), and was undone. A quota on disk could not tell junk from a dead
branch's evidence. A fix needs a feed that proves an entry before it sends the document, which a leader of 0.4.0 does not do.
Even then the log key could fill a disk with entries, and the documents that those name.

**Test.** `TestKnownIssueMirrorStoresDocumentsThatNoEntryNames`, which is expected to fail.
