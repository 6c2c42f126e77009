# A backup that passed its check could not start a replica

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With every replica lost, a backup made by URL, from a mirror after a recovery, or with a flipped bit in `state`, left the replicas asking for `--seed` for ever.

**Cause.** A replica got its state only from a state file or a peer.

**Fix.** With neither, it replays the whole log with the code that `export` uses, and serves the result only if the log seals it. The replay runs beside the search for a peer, which ends it.
It reads the replica's own disk, its seed and the mirrors. That also restores from the backups of 0.4.0. Making each backup build or check a state lost: it would take a replica's memory a second time on
a live machine, and leave old backups useless. The cost is a replay at the restore, as long as an audit's.
A backup that ends before a known recovery can start no replica, so `backup` says so and exits with status 4.

**Test.** `TestEveryKindOfBackupRestoresARegistryThatLostEveryReplica`, `TestEveryKindOfBackupRestoresARecoveredRegistry`, `TestReplicasWithNoSoundStateFileRebuildItFromTheLog`,
`TestABackupSaysIfARecoveryHasClosedItsEpoch`.
