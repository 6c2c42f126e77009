# Replicas with full disks said that writes were ok

**Found by** a model acting as tester (`ops-full-replica-says-writes-are-ok`).

**How it showed.** With every disk full and no write saved, 70% to 98% of the probes of `/healthz?writes` got `ok`.

**Cause.** The same as when [such a replica missed a fence](ops-full-replica-misses-the-fence-and-the-recovery.md). The replayed checkpoint also let it vouch to a starting peer, and held its idea of the witnesses' time still.

**Fix.** All three now go by the pulse: see [health](../replica-health.md).

**Test.** `TestRestoringTheSameSnapshotIsNoSignOfLife`, and the scenario `replay.txt`.
