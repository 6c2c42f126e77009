# After a loss of power, the replicas' disks did not give a recovery their open round

**Found by** a model acting as tester of the core, with ext4 images that were shut down without a flush.

**How it showed.** A round was witnessed, and no mirror had it. With all five disks as sources, `recover` called it missing and offered a `give_up`.

**Cause.** The archive was synced only with the next saved checkpoint. Until then the only durable copy was in the Raft log, which no audit reads.

**Fix.** Every replica syncs the archive as soon as it has stored a round, beside the gathering of cosignatures.

**Cost.** The sync comes earlier, and under load there can be two for a round. No round waits for it.

**What it does not cover.** All the replicas can still lose power during that one sync, after witnesses have signed and before any mirror has the round. It was not acknowledged then.
A majority of them, started again, puts the round back in the archives. To have the witnesses wait for the sync would add one to every write.

**Test.** `TestAnOpenRoundOutlastsALossOfPowerInTheArchive`.
