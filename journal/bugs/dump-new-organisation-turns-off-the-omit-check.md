# One new organisation let a forgotten `--omit` publish every holder's field

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** A run without `--omit descr` exited 0 if its dump had a new organisation.

**Cause.** The holders that the plan itself enrols counted as having the field already.

**Fix.** Only holders from before the plan count.

**Test.** `TestAFewLaterObjectsDoNotPublishAFieldOfAllOthers`.

**Cost.** None.
