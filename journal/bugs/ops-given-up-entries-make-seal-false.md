# Given-up entries made the final findings call a true seal false

**Found by** a model acting as tester of the fixes to the monitor and audit.

**How it showed.** With a block lost everywhere and trustees who signed apart, `wrong_seal` was false at the draft and true at the end.

**Cause.** What a drafted record gives up is no new hole, so the last seal was compared with a state that lacked those entries.

**Fix.** The seal is not compared if the replay went without any entry that no earlier recovery gave up.

**Test.** `TestEntriesThatADraftedRecordGivesUpMakeNoSealFalse` in `internal/recovery`.
