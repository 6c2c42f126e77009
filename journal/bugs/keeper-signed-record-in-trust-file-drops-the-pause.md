# Restored replicas whose trust file had an upkeep's record dropped the pause

**Found by** a model acting as tester of the operators' work.

**How it showed.** The replicas' disks were lost between the signing of an upkeep to new witnesses and its delivery. Restored with a trust file that had the record, they opened the epoch by themselves, and a confirmed pause and hold were gone. 0.11.0 has it too.

**Cause.** Only the operator's request handed the list on. A leader that found a record in a survey took it for one that had been logged before.

**Fix.** That leader hands the list on too, unless cosigners or a later record show a round that was signed under it.

**Test.** `TestRecordInTheTrustFileOfARestoredReplicaDropsNoPause`.

**Cost.** If the old witnesses are gone by then, the operator must run the upkeep with `--without-old-witnesses`.
