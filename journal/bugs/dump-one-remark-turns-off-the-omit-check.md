# One remark let a forgotten `--omit remarks` publish all others

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** A sound run turned a bad country into a remark. The next, without the flag, published 20 remarks.

**Cause.** Any one object with the field passed for proof that the founding had published it.

**Fix.** Only an object that is still as imported is such proof. Others speak for no more than as many again.

**Test.** `TestAFewLaterObjectsDoNotPublishAFieldOfAllOthers`.

**Cost.** An attribute that more than doubles its objects in one run may need `--publish` again.

**Still open.** Up to as many objects as have the field can still gain it unasked.
