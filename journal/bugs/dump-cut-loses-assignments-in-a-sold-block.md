# A cut dump deleted the assignments in a sold block

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** They were deleted with status 0, though the dump had no end mark.

**Cause.** Nothing counted as missing at numbers that move. But the transfer keeps the assignments within it.

**Fix.** Only a record that a transfer ends or cuts is passed over.

**Test.** `TestObjectsAreMissedWhereverTheyAreStored`.

**Cost.** A dump with no end mark stops the run also where a sale drops assignments.
