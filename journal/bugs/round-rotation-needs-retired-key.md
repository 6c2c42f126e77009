# A rotation could not be finished once the replicas had restarted without the old log key

**Found by** a model acting as tester of cosigning, the head and upkeeps.

**How it showed.** The operator overwrote the key's file with the new key, and the replicas restarted between the fence and the record. They elected about 100 leaders a second, and none took the record.

**Cause.** A leader without the present key resigned at once, before anything read an upkeep's request.

**Fix.** Such a leader hands over only to a follower that has the key. Otherwise it stays, refuses writes, and takes an upkeep, which needs only the next key. It cannot sign the holds, so it hands on the list that the witnesses keep.

**Tests.** `TestRotationNeedsNoRetiredKey` and `TestAnyReplicaCanRestartAtAnyStepOfAnUpkeep`, in `internal/replica`.

**Cost.** A leader without the key takes one more round trip to hand over.
