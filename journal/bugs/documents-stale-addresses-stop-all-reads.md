# No replica started, and so all reads stopped, if two mirrors' addresses were out of date

**Found by** a model acting as tester of the fixes to documents. In 0.11.0? No: 405d5af2 caused it.

**How it showed.** Two of three mirrors moved a second time, and their former addresses still forwarded. The replicas' trust files had those. All seemed well until the replicas were killed. Each then exited at its start.

**Cause.** `checkMovedMirrors` refuses the start, although reads need no mirror. What the mirrors answer can change long after a replica was set up.

**Fix.** A replica refuses to start only if a majority of the replicas serves its epoch without it. Otherwise it logs the remedy and starts.

**Tests.** `TestReplicaDoesNotStartIfMostMirrorsCannotProveTheirAddresses`. Only the script covers how the peers are asked.

**Cost.** Replicas that start together, or with no spare among them, are not stopped. The first document then stops writes until the addresses are mended.
