# A second `recover --deliver` listed serving replicas as undelivered

**Found by** a model reproducing known issues.

**How it showed.** After the second run that the first advised, all three replicas served, and two were under `undelivered`.

**Cause.** A replica that serves refused the log key's connection, which looks like any other failure.

**Fix.** A replica lets the log key of its own newest epoch connect, and ask only whether it has that epoch. The sender asks after a failure.
A note of past deliveries in the directory was not built: it misses a seed copied by hand, and a replica that has lost its disk since.

**Test.** `TestAReplicaThatMissedItsSeedGetsItFromASecondRunAndKeepsIt`.
