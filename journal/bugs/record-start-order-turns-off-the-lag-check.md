# If the replicas had started before the witnesses, one that fell behind later never said so

**Found by** a model acting as tester, with a record of clients' requests.

**How it showed.** Long after such a start, one replica's syncs hung. It went on naming the seller of a sold block, with 200 at `/healthz`.

**Cause.** A replica that had heard no quorum at its start never vouched for its checkpoint, so no peer seemed current.

**Fix.** It [goes on asking](record-old-disk-asks-once.md), and vouches once a quorum has answered.

**Tests.** The last step of `TestOldDiskStopsServingOnceTheWitnessesAnswer`, in `internal/replica`. The old code fails that test at an earlier step.

**Cost.** None.
