# A mirror kept any amount of documents that no entry names

**Found by** a model reproducing known issues.

**How it showed.** With the log key, a mirror took documents at saved indexes and far beyond the log, and kept them after a recovery.

**Cause.** Documents come before their entries, and `/add-documents` stored any that matched its own hash.

**Fix.** They wait in 128 MiB of memory, and are stored just before the proven entry that names them is appended. The calls are
unchanged, so leaders of 0.4.0 work. One upload of a catch-up can name more than fits. So the earliest documents are kept, entries
are taken up to the first that lacks one, and a room that overflowed is then emptied: every try gets further. Documents of entries
that are saved already are fetched from peers instead, as before. Emptying the room at every 424 lost, since anyone can upload
entries ahead of the leader's documents. A quota on disk lost, since it could not tell junk from a dead branch's evidence. For that
reason, what a mirror of 0.4.0 has stored stays.

The log key can still fill a disk with entries, and the documents that those name.

**Test.** `TestDocumentsThatNoEntryNamesAreNotStored`, `TestFeedGetsPastMoreDocumentsThanCanWait`.
