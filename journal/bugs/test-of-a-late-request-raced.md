# A test of late requests failed now and then, on a right answer

**Found by** CI, which refused a release for it.

**How it showed.** `TestRefusalWaitsForARequestThatOutlastedItsTurn/it_saves` got a receipt, and wanted an unknown outcome.

**Cause.** The test was wrong. Its proxy let the first request go on *before* it refused the second, so the two replies raced. A receipt that comes first is the better answer.
A pause of 300 ms between those two steps made it fail every time.

**Fix.** The first request goes on only when the client asks for the replica's status, which it does while it holds the refusal back. If a receipt still comes first, it is accepted, in that case alone.
With `awaitLate` disabled, three of the four cases fail, as they did before.

**Cost.** None.
