# A pause of transfers kept a withdrawn route published

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** A dump sold a /24 of a /16. During a pause, no route record in the rest of the /16 was made or deleted.

**Cause.** A record with only routes was tied to the row that it lies in. In 0.11.0 nothing was sent after a refused transfer.

**Fix.** Such a record waits only for a transfer of its own numbers.

**Test.** `TestAPauseHoldsBackNoRouteOfUnsoldNumbers`.

**Cost.** None.
