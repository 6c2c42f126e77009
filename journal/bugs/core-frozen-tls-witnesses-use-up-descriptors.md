# The leader leaked two sockets a second for each frozen HTTPS witness

**Found by** a model acting as tester of the core.

**How it showed.** With 12 frozen, it ran out of 1,024 descriptors in 40 s.

**Cause.** A dial outlives the call that is abandoned, and its handshake had no limit.

**Fix.** A dial and a handshake get 30 s each, and a witness is [abandoned less often](cosigner-far-witness-never-rejoins.md).
`MaxConnsPerHost` was not used: after a partition, dead dials would hold every place.

**Test.** `TestHandshakeWithAFrozenWitnessDoesNotStayOpenForEver`.
