# One failed tile took `tainted` from a forged mirror

**Found by** a model acting as tester of the further fixes to seals. 0.6.0 did not have it.

**How it showed.** A mirror with a rival history answered 503 for one other tile, and had no `tainted` and no `when`.

**Cause.** `Departure` is not exact once any read gave up, and `dateDepartures` then excused the source.

**Fix.** The excuse is taken back, which reopens [the bug that it fixed](unread-honest-mirror-is-tainted.md). Excusing only the failures that a departure rests on was not tried.

**Test.** `TestAFailedReadDoesNotClearAForgedCopy`, and the tester's script.
