# A hold parted a deletion from the row that crosses it

**Found by** the model that made [the earlier fix](sync-prunes-for-a-row-that-is-refused.md). A model acting as tester of syncs suspected the second form.

**How it showed.** `record sync --prune` deleted a record that a row partly overlaps. A hold then began, or the row also crossed a second record whose deletion was refused as a conflict. The row's numbers had no record until a later run.

**Cause.** The two cannot both be live, and a change writes one record.

**Fix.** The numbers that such a row takes over first get stand-ins, with the row's fields (`client/assign/stand_in.go`). They are cut at every edge of a record or a row, so they nest with all, and they are deleted once the row is saved. A pruned record with a stand-in's very numbers is just deleted last. A run that is stopped leaves them, and the next prunes them like any other record.
A row that the plan did not find to cross anything, and that the leader refuses for an overlap, now spares its deletions too.

**Rejected.** Cutting the old record down to its part inside the row. That fails where one record crosses two rows, as when every boundary moves.

**Test.** `TestAHoldLeavesNoNumberOfACrossingRowWithoutARecord` (seeded), `TestAHoldDoesNotPartADeletionFromTheRowThatCrossesIt` and `TestAConflictOnOneDeletionLeavesTheOthersNumbersARecord`, all seen failing.

**Cost.** Two more entries and a tombstone for each stand-in, and two more rounds. If a stand-in is refused, as under the limit of 32 records in one bucket, the old record stays and the run fails: delete it by hand.
