# A hold left its neighbour with no route

**Found by** a model acting as second tester of the fixes to `reconcile` and `record sync`.

**How it showed.** A dump joined two routes, one of them held. The other was deleted, and the joined one refused.

**Cause.** As [under a pause](dump-pause-withdraws-a-route-before-its-successor.md), but 0.11.0 has this one.

**Fix.** The same change.

**Test.** `TestARouteStaysUntilItsSuccessorIsMade`.

**Cost.** The same.
