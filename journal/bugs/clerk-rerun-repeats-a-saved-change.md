# A command that was run again to settle it undid a colleague's change

**Found by** a model acting as tester of the fixes for 0.12.0.

**How it showed.** `contact add` was saved, and its reply lost. An unrelated command ended as unknown too, and a colleague removed the key. Run again, the first command gave the key back. So it was for `record edit`, and a saved `document add` was called refused. No release has this.

**Cause.** 6c1d5f41 drafted afresh after any later note about the same holder or overlapping numbers. Under version 6 of the rules, `route as-set` did not know of that, and drafted an empty change.

**Fix.** Only a note that may write over the first change counts: one for the same contact, field or set, or a transfer. One function says whether a command is settling.

**Test.** `TestAnUnrelatedChangeOfUnknownOutcomeLeavesACommandToBeSettled`, `TestASetChangeIsNotAnsweredByItsRunBeforeAnotherOfUnknownOutcome`.

**Cost.** None. After two unknown outcomes that do oppose each other, a rerun is still a new request.
