# Erasures that a recovery had set aside took a core and their memory at every node, for ever

**Found by** a model acting as tester of the mirrors.

**How it showed.** After 2 million unsigned erasures and a recovery, each idle node took most of a core and about 1 GiB.

**Cause.** Every entry that parsed as an erasure opened a question, and one on an index past the log was never closed.

**Fix.** An erasure opens a question only if it may stand: a replica asks its state, and a mirror its ledger. The ledger keeps none that the latest recovery set aside.

**Tests.** `TestErasuresThatWereSetAsideLeaveNothingInMemory`.

**Cost.** None. A mirror still remembers self-signed erasures until a recovery sets them aside, and each enrolment that refuses the last resort.
