# A replica that restarted among hung cosigners answered no read for over 30 s (partly open)

**Found by** a model acting as tester (`core2-restarted-replica-is-silent-while-cosigners-hang`).

**How it showed.** With packets to the witnesses and mirrors dropped, a restarted replica was silent for 36 s, even while four peers served its very checkpoint.

**Cause.** No peer vouches in an outage, so it gave the cosigners the 20 s that slow ones may need.

**Fix.** If a peer serves, and has heard the cosigners since its own start, the replica asks them once, briefly, and goes on asking while it serves. **If every replica restarts, the wait remains.** To serve proven lookups at once would let an old disk answer while slow cosigners know better, which `TestOldDiskWaitsForSlowCosigners` forbids. Nothing tells slow from hung but waiting.

**Test.** `TestHungCosignersDoNotHoldUpAReplicaWhosePeersStillServe`, and for the rest `TestKnownIssueHungCosignersHoldUpReadsWhenEveryReplicaRestarts`.
