# A follower that lagged behind an upkeep could call an order saved at a contact's copy

**Found by** a model acting as fixer, from a tester's lead.

**How it showed.** A contact's copy of a transfer was saved, and the trustees were replaced. The new ones signed the same transfer, which the rules refuse. In a test, the leader told a follower that it was saved, at the copy's index.
That a lagging follower passes this on comes from reading, and was not run.

**Cause.** Only the replica that answers the client checked whether such an index is the order's. A follower that has yet to apply the upkeep does not know the trustees, and sees no order.

**Fix.** The leader makes the same check on what it tells a follower. The follower still makes it, for a leader of an earlier release.

**Test.** `TestLeaderNamesNoContactsCopyToAFollowerThatCannotTellItFromTheOrder`.
