# A sync could not prune or restore a split record with another assignment in it

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** `--prune` of a record in two parts exited 2 at every run if an assignment lay across their border. So did a row whose record had lost both ends, if an assignment contained the rest.
A row that nests only in a restored record was refused once if it came earlier in the file.

**Cause.** The plan deleted piece by piece, and restored gap by gap in the order of the file. The leader requires nesting after each step.

**Fix.** One step deletes a run. Records that keep a piece are cut last: a random test showed that they too were refused once.

The half of the fix that restored records was [undone](client-sync-restore-wipes-a-saved-edit.md), and later [done again](../equal-stamps.md).
If `--prune` cut two nested records down to listed pieces, one step was still refused until the next run. The inner record is now cut first.

**Test.** `TestSyncPrunesASplitRecordAroundAnother` and `TestPartIsPrunedAfterTheRecordThatTheRestWouldCross`.
The rest have `TestSyncRestoresALostPart` and `TestOneRunPrunesPartsOfTwoNestedRecords`.
