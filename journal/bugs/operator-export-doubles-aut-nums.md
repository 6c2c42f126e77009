# The RPSL export had two objects for one AS number

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A row of two AS numbers, with an `aut-num` for each, came out as four objects, and imported as another registry.

**Cause.** The row's made-up record was written for every number, beside the real objects, which are assignments.

**Fix.** The row's record is written only for numbers that no smaller assignment describes.

**Test.** `TestARowOfSeveralASNumbersIsExportedAsTheObjectsThatCameIn` in `internal/exporter`.
