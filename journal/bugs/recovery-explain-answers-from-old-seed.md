# `explain` named a holder from the previous recovery's state

**Found by** a model acting as tester of the recovery.

**How it showed.** With `progress` damaged, it said that a block which had been sold was the seller's.

**Cause.** It fell back on `seed/state` without asking which audit that was of.

**Fix.** The seed is used only if its record has the findings' head and quarantine root.

**Test.** `TestExplainDoesNotAnswerFromTheSeedOfAnEarlierAudit`.
