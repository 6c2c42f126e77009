# The number of cores decided whether the replay without the ruling was given up

**Found by** a model acting as tester of the replay without the ruling.

**How it showed.** A sale dropped a large record, and 600 of its addresses were sold later. `recover` on 2 cores finished the second replay. `trustee check` on 8 cores gave it up, and called the record wrong.

**Cause.** A shard drops such a record when it next reads it, or when its table is full, which depends on the shards and the secret seed. Where it was not dropped yet, each later title counted as a copy of it. Likewise an expired tombstone cost a read for each title, unless a full table had removed it.

**Fix.** Under an allowance a full table drops no live piece (`mayTidy`), and a record of tombstones alone is finished without its titles. Adjacent drops count as one cut.

**Cost.** That replay keeps the records that sales dropped until its end.

**Tests.** `TestADroppedRecordStopsAReplayInNoShards` and `TestAnExpiredRecordCostsTheSameInAnyShards` in `internal/replay`.
