# A recovery of a busy, healthy registry was refused after its fence

**Found by** a model acting as tester of recovery.

**How it showed.** With distant mirrors, the fence came between a round's witnesses and its mirrors. The refusal offered to give
that round up, while the running replicas had it.

**Cause.** A recovery added the mirrors to its sources, and never the replicas.

**Fix.** If the answers name entries that no source has, it reads the replicas for at most 10 s, and keeps what only they had in
`open-round`. They do not become sources: a dead one would withhold every ruling, a hostile one would be waited for, and new
replicas would be told to fetch from them.

**Test.** `TestAWitnessedRoundThatOnlyTheReplicasHoldIsKept`.
