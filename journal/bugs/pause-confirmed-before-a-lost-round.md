# A pause succeeded, and a sale in a lost round was saved after it

**Found by** a model acting as tester, by reading. A model that was fixing the late requests then reproduced it.

**How it showed.** A sale's round was escrowed, and the replicas' disks went back. `operator pause` succeeded while the mirror with the only copy was away. The leader would take that round back on its return.

**Cause.** A pause or hold waited only for the rounds that the leader had.

**Fix.** A leader that has had no quorum yet, or whose term has leapt, also asks the cosigners, and waits while they show a round that it lacks or one may be on its way.

**Tests.** `TestPauseWaitsForASaleInALostRound` in `internal/replica`.

**Cost.** In such an outage the command fails after 8 s, and says that it is in force and that an earlier change may still be saved.
