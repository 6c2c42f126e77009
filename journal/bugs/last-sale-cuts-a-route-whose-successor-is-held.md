# A sale ended a route whose successor was held

**Found by** a model acting as tester of the latest fixes.

**How it showed.** A dump sold half of a routed /16, and shortened the route to the other half, in which a /24 was held. The transfer was saved, and the unsold half had no route while the hold lasted.

**Cause.** Only changes to records were tied to the routes that they end. A transfer ends routes too.

**Fix.** A transfer has a tie for each route that it ends. They are read from the state before the plan, since of two transfers that cut one route the first may wait. Three finds shared one missing fact: which routes a step ends, whatever its kind. `internal/reconcile/ended.go` now has it, and waiting, withdrawing and restoring all go by each route's own tie.

**Test.** `TestUnderAHoldARouteEndsOnlyIfNoSuccessorWaits`, and the seeded `TestNoHoldMakesReconcilingLoseARoute`.

**Cost.** Such a sale waits for the hold to end.

**Left.** If the hold begins after the plan is made, the sale is saved. The old route then spans two holders and the new one is held, so neither can be written until the hold ends.
