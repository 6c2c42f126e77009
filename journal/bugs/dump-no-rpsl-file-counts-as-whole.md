# A run with no RPSL file deleted imported objects

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** With only the delegated file named, a route was deleted with status 0. Only a large loss stopped that.

**Cause.** No file lacked its end mark.

**Fix.** With no dump, an object that is still as imported counts as missing.

**Test.** `TestObjectsAreMissedWhereverTheyAreStored`.

**Cost.** None.

**Still open.** Leaving out one of several dumps is noticed only as a large loss.
