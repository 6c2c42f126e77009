# `record sync` pruned for a held row if it could not ask the leader

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** With `--replica` naming one that does not lead, an assignment was deleted, and the row that was to replace it was refused.

**Cause.** The client's status took the pause and holds only from the leader's report. `reconcile` and `status` missed them too.

**Fix.** If no leader answers, they come from the replica that is furthest on.

**Test.** `TestPruningHeedsAHoldThatOnlyAFollowerShows`.

**Cost.** None.
