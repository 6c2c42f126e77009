# The log key and one edit key got round a demand for two

**Found by** a model that tested routes. It was a known issue of 0.9.0.

**How it showed.** A holder had set `routing-threshold=2`. A route that one of its keys signed was logged past the leader, and no audit or monitor mentioned it.

**Cause.** Only the leader counted the keys. The shards of a replay knew neither the demand nor the contacts that lack the edit role.

**Fix.** Under version 5 of the rules the change is irregular, as `too-few-keys`. Every sale by such a holder now needs those keys. See [the design](../counting-keys-in-a-replay.md).

**Test.** `TestTheLogKeyAndOneEditKeyDoNotGetRoundADemandForTwo` in `rules`, and `TestTheFastReplayCountsKeysAsThePlainRulesDo` in `internal/replay`.
