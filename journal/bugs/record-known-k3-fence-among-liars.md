# A recovery needed a ruling when the fence cut a round among liars

**Found by** a model that checked clients' records against the promises, reproducing a known issue.

**How it showed.** 4 honest witnesses of 16 had signed the open round, 9 had not, and 3 liars reported a fork. The recovery
refused with writes fenced, though nothing saved was in doubt.

**Cause.** The only history with a quorum's answers ended in a round that a quorum excluded.

**Fix.** The head need not contain a quorum's answers, if everything outside it is [proven unsaved](../open-round.md). The drill
had been loosened to take a ruling here, and demands one run again. Tests that asserted the refusal assert the head, or keep a
mirror silent so that a ruling is still due.

**Test.** `TestLiarsAndARoundThatTheFenceCutShortCostNoRuling`, `TestARoundProvenUnsavedIsNotCalledGivenUp`,
`TestDrafterCannotCallASavedRoundUnsaved`, `TestAnOpenRoundAmongLiarsNeedsNoRuling`,
`TestBranchesThatEveryMirrorExcludesNeedNoRuling`.
