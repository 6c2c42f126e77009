# `record delete --at` left two assignments that overlapped without nesting

**Found by** a model acting as tester of the rules.

**How it showed.** Deleting part of an assignment left an extent that cut through another.

**Cause.** Admission checked a create's own addresses, and not what a change left.

**Fix.** It checks each new extent that the trial leaves, which covers a create that lengthens a split record too.

**Test.** `TestWritingPartOfAnAssignmentLeavesItNested` in `rules`.
