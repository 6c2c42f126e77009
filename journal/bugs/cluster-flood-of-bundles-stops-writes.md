# One address that posted the trust file to two mirrors stopped writes

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** With 2,000 connections at `/fence`, 30 of 80 writes were refused, and the median reply took 3.9 s.

**Cause.** A small bundle needs no turn, so that large ones cannot keep a fence order out. It still costs milliseconds, and the leader's calls waited for a processor behind thousands.

**Fix.** An address has four small bundles at work at `/fence` and `/epochs`, as it has [at the calls of a round](stress-redated-note-stops-writes.md). All 80 writes are then saved, at a median of 0.1 s.

**Tests.** `TestFloodOfSmallBundlesWaitsOnlyForItself` in `internal/witness`, which fails with the turn taken out.

**Cost.** None.

**Still open.** Behind a proxy a flood shares the leader's turns. There, 2,000 connections at `/add-cosigned` had 11 of 80 writes refused. As many at `/status`, which has no turns, slowed writes to 0.8 s and had none refused.
