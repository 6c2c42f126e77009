# Behind a load balancer, one stopped follower blinded a watch and failed exports

**Found by** a model acting as tester of the clients and connectors of 0.13.0.

**How it showed.** With nginx before two followers, one with a full disk, `watch --mirror URL` reported no sale in 20 s, and `export --source URL` failed 7 times in 8.

**Cause.** Both took one URL for one copy. Dealt in rotation, the checkpoint came from the healthy follower, and the extent or a tile from the other. Each new attempt fell the same way.

**Fix.** A reply that lacks what its URL has shown came from another server, so that one request is repeated (`retry.AmongServers`): an extent that is shorter than the checkpoint, a tile within the extent, and the record of the checkpoint's epoch. So is "there is no checkpoint yet". No header is needed.

**Tests.** `TestAStoppedServerBehindABalancerDoesNotBlindAWatch` and `TestAStoppedServerBehindABalancerHidesNothingOfACopy`.

**Cost.** A lone node that has no checkpoint, or has lost what it showed, gets up to 16 requests for one, begun within 5 s. That [failed the opening](relay-far-empty-source-is-unusable.md) of an empty, distant source in an audit, so it now gets fewer. After one tile that no server has, a reader repeats no more tiles.

**Left as it was.** A watch's requests for a recovery's verdicts are not repeated, since they also go to the replicas. A balancer of TCP connections needed [another fix](relay-tcp-balancer-keeps-a-stopped-follower.md).
