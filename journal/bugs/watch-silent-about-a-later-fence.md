# A running watch never mentioned a fence

**Found by** a model acting as tester of the clients and connectors, by reading.

**How it showed.** After a fence, a running watch said only that its checkpoint was old.

**Cause.** It looked for a fence once, as it started.

**Fix.** It looks at every turn. That alone was not enough: a head does not tell of a fence, so the watch makes a lookup while the replicas have no newer checkpoint.

**Test.** `TestAWatchWarnsOfAFenceThatFallsWhileItRuns`.
