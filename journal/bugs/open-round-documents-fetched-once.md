# A recovery that was interrupted never fetched the open round's documents

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Only a replica had the last witnessed round. `recover` was killed just after it saved those entries. The same command then exited 0, and a change that stands had lost its evidence.

**Cause.** The replicas were asked only while the head was in no source, and from then on `open-round/` was one. A failure to write the documents was only a warning.

**Fix.** Every run that audits asks for the documents that `open-round/` still lacks, as an upkeep does, with 10 seconds of their own. A failed write is an error.
The cost is up to 10 seconds a run while one is lacking and a replica hangs.

**Test.** `TestARunThatStoppedBeforeTheOpenRoundsDocumentsFetchesThemNextTime` in `internal/recovery`.
