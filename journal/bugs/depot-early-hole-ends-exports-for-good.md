# After a recovery gave up the log's first entries, no export worked again

**Found by** a model that tested the operator's tools, in 0.13.0.

**How it showed.** Every format of `export` failed with "no copy gives entry 0".

**Cause.** `readFounding` took a given-up entry for an unread one. The reading of sales had its own check for that.

**Fix.** Both read the indexes from `keptEntries`. The founding also leaves out entries with a verdict, since the replay did not apply them, and the seal that ends the import may be in the hole.

**Cost.** None.

**Test.** `TestAGivenUpEntryOfTheFoundingEndsNoExport`.
