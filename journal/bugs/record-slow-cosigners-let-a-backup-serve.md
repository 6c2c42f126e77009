# Restored replicas served the backup's state while slow cosigners were all up

**Found by** a model acting as tester, with a record of clients' requests.

**How it showed.** With 2.5 s to every cosigner, replicas that started from a backup named a sold block's seller for 13 s.

**Cause.** The survey at a start had one try, of 2 s, and a wait that ran out counted as nobody in reach.

**Fix.** If that try has no quorum, each cosigner gets 20 s to answer or to fail. The survey is then made again, with the time that they took. A quorum of mirrors that has cosigned nothing newer spares the wait.

**Tests.** `TestOldDiskWaitsForSlowCosigners` in `internal/replica`.

**Cost.** A replica that starts with no current peer, while the cosigners neither answer nor refuse, serves about 20 s later.
