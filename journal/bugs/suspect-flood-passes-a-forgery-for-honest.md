# After a flood, `explain` said to sign a voided forgery again

**Found by** a model acting as tester, as `suspect-flood-passes-a-forgery-for-honest`.

**How it showed.** A removed key returned a block to the pool, after a flood of voided transfers. `explain` did not call that a proven forgery, and listed it as valid if signed again. The summary counted it as undone by the ruling alone.

**Cause.** That a voided change is also a proven forgery was noted only on listed changes. So was that an earlier recovery had set it aside.

**Fix.** The findings keep both for every verdict, in `marks`. Each way to a verdict applies them, and the counts and the notices' forgers come from all the verdicts. See [Deciding by every verdict](../every-verdict.md).

**Test.** `TestAnUnlistedForgeryThatOnlyTheLogWithoutTheRulingProvesIsMarked` in `internal/incident/ruling`, and `TestAShortListOfVerdictsHidesNoForgerAndNoLead` in `internal/incident/leads`.

**Cost.** After a flood, a byte of memory for each verdict. Flooded findings of an earlier release have no marks, so the audit must be run again.
