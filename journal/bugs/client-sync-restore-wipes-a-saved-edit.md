# A sync that made a record whole wiped a saved edit

**Found by** a model acting as tester of the fixes to `record sync`.

**How it showed.** A `record edit` with the same key was on its way while a sync read, and was saved first. The sync then put back the old fields, although its file had no such columns. Both exited 0.
Release 0.4.0 did not do this.

**Cause.** The step that restored a record was a creation with the fields that the sync had read. It relied on the leader to refuse that if anybody wrote since, but the leader excuses the same signer's writes.
The creation that overtook a noted deletion or creation had the same fault. So had an empty cell that overtook a noted value without `--empty-cells remove`,
and the pair of steps with which `--prune` overtook a creation at a listed piece.

**Fix.** A sync no longer creates anything over a piece that it read. Restoring is undone, and such a row is refused as in 0.4.0.
A noted deletion or creation is overtaken by an edit of the file's columns. The belief that only a creation outranks those was wrong: both must be fresh for every field.
An empty cell writes nothing without `--empty-cells remove`, and `--prune` leaves alone any name that a row has.

That brought back three lesser bugs of 0.4.0. They were fixed later with [equal stamps](../equal-stamps.md), and a restoration that reads twice.
`TestPruningDeletesNoListedRecordThatWasOnItsWay` then came to judge the outcome, where it had judged the plan.

**Test.** `TestRestoringWipesNoSavedEdit`, `TestSyncWipesNoEditThatWasOnItsWay`, `TestPruningDeletesNoListedRecordThatWasOnItsWay`.
