# Leaders resigned one after another, and none took the upkeep

**Found by** a model that [read the code](../leads-0.14.md#raft-logs-upkeeps-and-the-last-replica) of 0.14.0, as Q65. It was first run after 0.19.0.

**How it showed.** An upkeep has fenced the epoch. The old witnesses and the mirrors then go away, and the replicas restart without the order. `operator upkeep --without-old-witnesses` never got its record logged.

**Cause.** With no word of the fence, a leader looks for a lost round, which can take longer than its turn. It then resigned before it looked for an upkeep.

**Fix.** It looks for the upkeep first.

**Test.** `TestALeaderThatKnowsOfNoFenceTakesAWaitingUpkeepBeforeItResigns`, seen failing.

**Left.** A look can last 20 s, and so can the operator's request. The command may have to be run again.
