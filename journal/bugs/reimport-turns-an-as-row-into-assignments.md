# Importing an export gave a row of AS numbers an assignment for each number

**Found by** a model acting as tester of the clients.

**How it showed.** A row of four AS numbers had no `aut-num`. Its export had four, and importing that gave four assignments, which a sale must then keep or drop.

**Cause.** RPSL has no object for such a row, so the export writes its record for each number. The import made an assignment of any object that is smaller than its row.

**Fix.** An `aut-num` that says only what its row does counts as a duplicate. The manifest of such files differs from that of 0.6.0.
Leaving those objects out of the export was rejected: its readers would lose the numbers.

**What is left.** A second import also takes `source` and `organisation` fields from the objects that were made up for bare rows. It cannot tell those from real ones, and the guide now says so.

**Test.** `TestARowOfASNumbersWithNoObjectsGainsNoAssignmentsFromItsExport`.
