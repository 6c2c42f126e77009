# A stranger who posted a mirror's checkpoint back with later times stopped all writes

**Found by** a model acting as tester of floods and limits.

**How it showed.** With 2,000 connections to each of two mirrors, none of 120 writes was saved.

**Cause.** The mirror verified the note's 40 signatures under its lock, and each of the leader's calls waited behind 2,000 of those.

**Fix.** The note is verified without the lock. `witness.Paced` also lets each address have four calls of a kind at work, so a flood waits for itself.

**The same elsewhere.** A mirror's `/add-checkpoint` and `/add-entries`, and a witness's `/advance`, `/add-checkpoint` and `/holds`, verified under a lock too. A witness now judges a copy of its gate, and starts again if the gate has moved meanwhile.

**Tests.** `TestNoSignatureIsVerifiedUnderAMirrorsLock` in `internal/mirror`. `TestNoSignatureIsVerifiedUnderAWitnesssLock` and `TestPacedFloodWaitsOnlyForItself` in `internal/witness`.

**Cost.** Bodies are copied once more. Of two calls that move a gate at once, one is verified twice.
