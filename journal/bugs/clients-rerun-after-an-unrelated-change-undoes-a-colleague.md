# A rerun after any saved change undid a colleague's

**Found by** a model tester of release 0.17.0, as `clients-rerun-after-an-unrelated-change-undoes-a-colleague`.

**How it showed.** `contact add` exited 3. After an unrelated `holder set`, and a colleague's removal of the key, the rerun added it again.

**Cause.** Any saved change for the same holder or numbers ended the note.

**Fix.** [One predicate](../one-overtaking.md) says whether a change overtakes another. `MayBeOvertaken` also reads a sync's notes now, and reports a damaged one.

**Test.** `colleague.txtar`, `TestOnlyALaterChangeEndsANote`, and the seeded `TestNoCommandTakesEffectTwiceOrUndoesAColleague`.
