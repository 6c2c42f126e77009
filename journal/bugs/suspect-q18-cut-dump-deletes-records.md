# `reconcile` deleted the routes that a cut dump lacked

**Found by** a model acting as tester of the project's known limits.

**How it showed.** A dump that stopped ten objects early deleted ten routes, with status 0.

**Cause.** RPSL has no count, and whatever a dump lacked was taken for deleted.

**Fix.** An object is taken for deleted only if every RPSL file ends with an end mark, or its numbers move by the delegated file, which has a count. Otherwise nothing is sent. An operator who has checked the files in another way says so with `--accept-loss missing-objects`.

**Test.** `TestADumpThatIsCutBetweenAnyTwoObjectsDeletesNothing` and `TestReconcilingStopsAtWhatNobodyDecided`.

**Cost.** A nightly job whose dumps have no end mark stops at the first deletion, until it adds the line.

**Not taken.** A whole gzip stream proves nothing, since `gzip` ends it properly when its producer dies. Waiting for two dumps that lack an object fails if the producer dies at the same place each night.

**Another script.** The set-up of `pilot-claimed-holder-loses-its-records` deletes a route by a dump with no end mark, and is now refused. `TestAMemberThatClaimedDuringTheTheftKeepsItsRecords` has its scene, with the mark added.
