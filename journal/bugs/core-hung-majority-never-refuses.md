# While a majority's disks hung, the leader refused no change

**Found by** a model acting as tester of the core.

**How it showed.** With three followers' fsyncs hung, every change waited 8 s and ended as unknown.

**Cause.** Those followers answer heartbeats, and the leader waited for a commit without limit.

**Fix.** After 2 s and four round trips, or twice the usual wait, the leader refuses unsealed and new changes until its next saved round, and says why
in its status. So a round that needs that long to cross the links gets other changes refused meanwhile, with leave to retry.

**Test.** `TestLeaderWhoseCommandIsNotCommittedRefusesWrites` in `internal/replica`.
