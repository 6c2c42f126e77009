# No cut goes behind the latest record (fixed for records of version 3)

**Found by** a model that tested [the fix for a hole at that record](depot-hole-at-an-upkeep-fences-for-good.md).

**How it shows.** The only copy is a backup from before the latest upkeep or recovery. `recover` fences, and is refused with no cut.

**Why no fix fits the format.** The next record's head is either shorter than the last one's, the floor, or it is not.

1. A shorter head is refused where a chain takes a record, in trust/epoch.go, by every released witness, mirror and client. That check is why a record's rulings and quarantine stay in force. To lift it is a new kind of record.
2. Any other head is the floor or extends it, and the record is appended to it. That takes the hashes of the complete subtrees that make up the floor, or later ones that cover them.
   Records, answers and the witnesses' checkpoints hold only roots. Unless its size is a power of two, a root is no node of any longer tree, and to get those hashes from it is to invert SHA-256.

So a way on exists only if something still has such hashes.

**What was done.** A receipt from after the record has them, and was already used. So has a recovery's certificate, as its `edge`, which no search read. It is now a source of hashes, and the refusal names both. An upkeep has no certificate.

**And in 0.16.0.** [A record of version 3](../record-v3.md) has its head's edge, so the trust file alone supplies those hashes. For an earlier record nothing can.

**What that costs the registry.** The subtree in which the backup ends is known only by its hash, so it must be given up whole. The older the backup, the larger that tends to be, up to all of it.

**Tests.** `TestACertificateLetsARecoveryGoOnFromABackupOfBeforeIt`. For version 3, `TestARecordsEdgeLetsARecoveryGoOnFromABackupOfBeforeAnUpkeep` and `TestTheLatestRecordsEdgeAllowsACutThoughEveryCopyEndsBeforeIt`.
A model acting as tester took the fix out, and saw the first fail, with no cut on offer.
