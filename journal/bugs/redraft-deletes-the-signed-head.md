# A second draft deleted the only copy of the first one's head

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** While signed copies were on their way, the one mirror with the head's end was lost. A run with another ruling called those entries missing, and its draft replaced `unsaved/`. The signed record could never complete.

**Cause.** There was one copy for all drafts, and only a run with a record read it.

**Fix.** Each head has its own copy, and any run that lacks entries reads them all.

**Test.** `TestACopyOfAHeadsEndOutlivesLaterDrafts` in `internal/recovery`.
