# The report held back the seed after wide sales over scattered forgeries

**Found by** a model acting as tester of the fixes to the monitor and audit.

**How it showed.** A ruling voided 3,000 wide sales over 10,000 scattered forgeries. The record was signed in 1.5 s, and a minute later there was no seed.

**Cause.** To total who loses what, the report cut each sale into 10,000 ranges, with no bound. The seed waits for the report.

**Fix.** The totals of numbers and holders stop after 2^20 ranges, and are marked partial, as after any other flood. The counts of changes stay whole. Not waiting for the report would have left its memory unbounded.

**Test.** `TestWideSalesOverScatteredForgeriesTakeBoundedWork` in `internal/audit/explain`.
