# A sync exited 0 although a late deletion had taken a listed record

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** A row had only empty cells, and an earlier run's deletion landed before its marker. The run said that the row matched.

**Cause.** [An earlier fix](refused-rival-passes-for-a-guard.md) called every marker needless once its piece was gone. It is in no release.

**Fix.** A refused marker of a listed record fails the run, and the next run creates the record.

**Test.** `TestASyncFailsIfALateDeletionTookAListedRecord`.
