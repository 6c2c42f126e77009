# A sync could not prune or restore a split record with another assignment in it

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** `--prune` of a record in two parts exited 2 at every run if an assignment lay across their border. So did a row whose record had lost both ends, if an assignment contained the rest.
A row that nests only in a restored record was refused once if it came earlier in the file.

**Cause.** The plan deleted piece by piece, and restored gap by gap in the order of the file. The leader requires nesting after each step.

**Fix.** One step deletes a run. Records that keep a piece are cut last: a random test showed that they too were refused once.

**Still open.** The half of the fix that restored records was undone: see [client-sync-restore-wipes-a-saved-edit](client-sync-restore-wipes-a-saved-edit.md). So the find's script still fails, at restoring.
And if `--prune` cuts two nested records down to listed pieces, one step may be refused until the next run.

**Test.** `TestSyncPrunesASplitRecordAroundAnother` and `TestPartIsPrunedAfterTheRecordThatTheRestWouldCross`.
What is open has `TestKnownIssueSyncCannotRestoreALostPart` and `TestKnownIssuePruningPartsOfTwoNestedRecordsTakesTwoRuns`.
