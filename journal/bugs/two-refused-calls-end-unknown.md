# Of two overlapping calls that are both refused, the later may end as unknown

**Found by** a model acting as tester of the further fixes to `watch` and the client.

**Promise.** A change that reached no replica is refused. Low, since it errs on the safe side. 0.6.0 does not have it.

**How it showed.** With the replica down, two calls sent one change. The first was refused, and the second, whose time ran out, was unknown in about 3 of 10 tries. The client then kept that doubt.

**Cause.** `awaitEarlier` waited for the earlier call's end or its own context's. When both had come, `select` picked at random.

**Fix.** After the wait it looks at whether the earlier call has ended.

**Test.** `TestARefusalStandsAfterAnEarlierOneThoughTheTimeIsUp`.
