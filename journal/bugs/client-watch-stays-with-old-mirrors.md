# A running watch went blind when an epoch replaced the mirrors

**Found by** a model acting as tester of the client.

**How it showed.** It polled the retired mirror for ever.

**Cause.** It learnt of an epoch only from its own mirrors' checkpoints.

**Fix.** Once its checkpoint is 5 s old it also asks the client, which asks the replicas and witnesses.

**Test.** `TestARunningWatchMovesToTheMirrorsOfANewEpoch`.
