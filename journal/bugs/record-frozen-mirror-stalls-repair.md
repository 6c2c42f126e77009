# One frozen mirror stopped writes for 30 s for each document of a lost round

**Found by** a model acting as tester of recorded runs under load.

**How it showed.** After all replicas came back on old disks, nothing was saved until the mirror thawed.

**Cause.** The documents were fetched one by one, each from the copies in the same order.

**Fix.** They are gathered together, and `Archive.Document` [asks in turn](replica-frozen-peer-holds-a-write.md).

**Test.** `TestFrozenPeerIsNotWaitedOutNorAskedAgain`.
