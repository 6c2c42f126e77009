# An order to edit revived a record that was deleted long before

**Found by** a model acting as tester of [the fix that let orders outlast deletions](merge-drafted-edit-revives-an-assignment.md).

**How it showed.** A member replaced a holding's /23 record by two /24s. The trustees then ordered an edit under the old name. It made the /23 again, and the RPSL export lost both /24s. No release has that.

**Cause.** Admission took a tombstone of any age in place of a live cell.

**Fix.** A tombstone counts only if it was written after the order's drafting.

**Test.** `TestAnOrderToEditRevivesNoRecordThatWasDeletedBeforeItsDrafting`, seen failing.

**Cost.** Trustees who want a record back that is already deleted must order `record create`, as in 0.12.0.
