# A cut dump deleted an object that spans rows

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** The object was deleted with status 0, though the dump had no end mark.

**Cause.** Its record is wanted no more, which was taken for a split of its row.

**Fix.** An object is also missing if a row that it described is left with none, unless it has become an assignment.

**Test.** `TestObjectsAreMissedWhereverTheyAreStored`.

**Cost.** None.
