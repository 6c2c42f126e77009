# A pause left unsold numbers with no route

**Found by** a model acting as second tester of the fixes to `reconcile` and `record sync`.

**How it showed.** A dump sold half of a block, and joined the two routes of the other half. During a pause the old routes were deleted, and the new one waited.

**Cause.** A record with only routes was tied to nothing that replaces it. Commit dac592d3 brought this, and no release had it.

**Fix.** A route's removal waits while an overlapping route of the same origin is refused or waits. So does a domain's, for an overlapping domain.

**Test.** `TestARouteStaysUntilItsSuccessorIsMade`.

**Cost.** The old route stays published until its successor is saved.
