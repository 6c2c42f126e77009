# A second recovery took the seed away before it had checked anything

**Found by** the model that fixed the reuse of an incident's directory, from another model's reading of the code.

**How it showed.** A mistyped `--source` was enough to move `DIR/seed`, with which the serving replicas are started.

**Cause.** The directory was cleared as soon as a new log key was seen.

**Fix.** Keys and sources are checked first, and the seed stays until the fence is signed. `seed.owner` says meanwhile where it is to
go. `DIR/seed` is refused as a source, since the new seed would name itself as the holder of the older log.

**Test.** `TestASecondRecoveryLeavesTheSeedInPlaceUntilItsFenceIsSigned`.
