# A scan left out of the seed what only the own copy held

**Found by** a model acting as tester of the operator's tools in an incident.

**How it showed.** `recover --fence-anyway --scan` exited 0, and replicas elsewhere never completed their archives.

**Cause.** The last search ran only if the audit had skipped a chunk. A scan reads the own copy, and skips none.

**Fix.** The search is owed whenever there is an own copy and a whole chunk.

**Test.** `TestARecoveryEndsOnlyOnceTheNewNodesCanGetAllThatAnySourceHad`, seen failing.

**Cost.** Such a recovery now ends with the same search as any other.
