# One refused assignment kept sound new ones out

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** Beside an assignment that did not nest, none was made inside it or around it, or elsewhere inside that outer one.

**Cause.** All creations and deletions that overlap were tied together. Commit 3a13425d brought this, and no release had it.

**Fix.** A creation waits only for the deletion of an assignment that may not nest with it.

**Test.** `TestARefusedAssignmentHoldsBackNoneThatNest`.

**Cost.** None.
