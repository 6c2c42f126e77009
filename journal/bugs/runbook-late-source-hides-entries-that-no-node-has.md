# A late backup hid that no node had some entries

**Found by** a model acting as tester of the operator's tools in an incident.

**How it showed.** A recovery with `--deliver` exited 6 for them, and then 0 once it was given a backup that no replica could see.

**Cause.** Any source of the present run counted as holding a chunk.

**Fix.** The last search opens only the sources in [reach](../reach-of-new-nodes.md).

**Test.** `TestARecoveryEndsOnlyOnceTheNewNodesCanGetAllThatAnySourceHad`, seen failing.

**Cost.** The sources are opened once more. With no mirrors, what only old replicas served is copied into the seed.
