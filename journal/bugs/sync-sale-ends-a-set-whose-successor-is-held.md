# `reconcile` lost an AS set that both dumps had

**Found by** a model acting as tester of imports, exports and `reconcile`.

**How it showed.** A holder sold the AS number of its imported `AS-A`, so the set was to move to its other one, which was under a hold. The sale was saved, and the set was gone until the hold ended.

**Cause.** A transfer was tied to the successors of the routes that it ends, but not to those of its sets.

**Fix.** A short name has the ties that a route has, over all AS numbers.

**Test.** `TestASaleWaitsWhileItsSetsSuccessorIsHeld`, seen failing.

**Cost.** The sale waits for the hold. One that begins during the run still ends the set, as it does a route.
