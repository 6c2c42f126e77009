# A replica with a full disk served and kept an erased document

**Found by** a model acting as tester of operations.

**How it showed.** One replica's disk filled, and a member then erased its personal data. That replica went on serving it, and kept it in a pack and in `raft/wal`.

**Cause.** A full disk excuses a replica's lag, so that lookups go on. Documents went by the same rule, and so by a state that lacked the erasure.

**Fix.** Only half. A replica that lags a current peer by 5 s serves no documents, whatever its disk. It still keeps the data in its files until it has room.

**Tests.** `TestALaggingReplicaLeavesReadsOnlyToCurrentPeersInReach`. The script still fails, on the files.

**Cost.** Such a replica gives no documents to members, backups or audits, which must ask another.
