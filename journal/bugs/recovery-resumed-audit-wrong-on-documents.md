# A resumed audit skipped a new source's documents, and blamed a clean one for an old one's

**Found by** a model acting as tester of the recovery.

**How it showed.** Altered evidence gave status 0, and a clean disk under a name that was once bad gave 4.

**Cause.** The progress's results on documents were taken over for all sources, by name.

**Fix.** An audit or a recovery checks all documents again. Remembering which sources were checked lost: it misses a disk that was
altered since. Only a monitor's turns and the audits that try out a ruling go on from the progress, and only if it covers their
directories. It costs a second reading of the log and one of the packs, which a recovery does after the seed is ready.

**Test.** `TestAResumedAuditJudgesEachSourcesDocumentsAsTheyAreNow`.
