# The review list drops older actions, and an upkeep keeps no documents

**Found by** a model that listed the documented limits which give a partial answer.

**How it showed.** 32 MiB of the registrar's later changes push an allocation out of `review`, as 100,000 small ones do. A recovery from an upkeep's directory has its last entries, and reports their documents missing.

**Cause.** The list is held in memory and in the saved progress, so it is bounded. The upkeep reads only entries.

**Fix.** None, and none was tried. The list would have to go to a file, as the verdicts do, which changes the saved progress. The upkeep would have to fetch documents with a key, and would leave personal data where no erasure reaches.

**Test.** `TestKnownIssueLaterActionsOfTheRegistrarPushATheftOutOfReview` and `TestKnownIssueAnUpkeepKeepsNoDocumentOfItsLastEntries`, which are expected to fail.
