# Behind a proxy, a flood at the mirrors had writes refused

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** With 2,000 connections to two mirrors from the leader's own address, 69 of 80 writes were saved.

**Cause.** Turns went by address, so the leader queued behind the flood.

**Fix.** With over 32 POSTs open, a mirror treats calls that the log key signed as from a host of their own, and puts a challenge in its replies to the others. A leader takes up such a challenge.

**Tests.** `TestLeaderPassesAFloodFromItsOwnAddress` in `internal/mirror`.

**Cost.** In a crowd, one more signature is checked for each call. When its challenge expires, every ten minutes, the leader waits in the common line once. A leader of 0.11.0 gains only while it holds a challenge for documents.

**Left.** Witnesses behind a proxy still see one address.
