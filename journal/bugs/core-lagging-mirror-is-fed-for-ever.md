# A mirror that was behind by two minutes of documents never caught up once it was needed

**Found by** a model acting as tester of the core.

**How it showed.** A mirror on 8 Mbit/s missed 160 MB of documents, and then another mirror was stopped. Nothing was saved for 560 s.

**Cause.** The leader sent all the documents of up to 32 packages before any of their entries. A leader without a quorum resigns after two minutes, and the next began again with the first document.

**Fix.** Documents go in steps of at most 9 MiB, each followed by its entries, so the mirror's log records the progress. Ending a request at a package, as the tester proposed, would not do: one package can name a gigabyte, and the script's documents are all in one. So `/add-entries` takes `?until=N`. Leaving out the documents of saved entries was rejected, since the mirror would then count as a copy that it is not. A mirror of 0.4.0 ignores the parameter, and is [fed as before](core-steps-starve-old-mirrors.md).

**Test.** `TestFeedKeepsWhatEachLeaderSent`, `TestMirrorThatTakesOnlyWholePackagesIsStillFed`.
