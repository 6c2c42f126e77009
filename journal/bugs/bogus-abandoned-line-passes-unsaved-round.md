# One made-up `abandoned` line got an unsaved round past `trustee check`

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** The drafter moved the head to take in a round that every mirror excluded, and gave up an invented branch. The check passed.

**Cause.** A ruling may keep what only the witnesses retain, so any `abandoned` line set the mirrors' answers aside.

**Fix.** The check sets them aside only if the answers settle no head without a ruling. An offline `trustee sign` cannot tell that, and shows that the record gives a branch up.

**Test.** `TestAMadeUpBranchExcusesNoRoundThatWasNeverSaved` in `internal/recovery`.
