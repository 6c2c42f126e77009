# A replica could not start after it missed the replacement of two moved mirrors

**Found by** a model acting as tester of the fixes to documents. In 0.11.0? No: 405d5af2 caused it.

**How it showed.** Two mirrors were at unsigned addresses. While a replica was down, upkeeps put new mirrors there. It exited at every start, and told the operator to upgrade mirrors that were gone.

**Cause.** `checkMovedMirrors` judges the proofs by the keys of the replica's own epoch, before it asks its peers for newer records.

**Fix.** A replica refuses to start only if a majority of the replicas serves its epoch without it. Otherwise it logs the remedy and starts.

**Tests.** `TestReplicaDoesNotStartIfMostMirrorsCannotProveTheirAddresses`. Only the script covers how the peers are asked.

**Cost.** Replicas that start together, or with no spare among them, are not stopped. The first document then stops writes until the addresses are mended.
