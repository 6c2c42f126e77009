# Restored replicas never found the registry once upkeeps had retired every cosigner that they knew

**Found by** a model acting as tester (`core2-restore-after-retired-cosigners-never-finds-the-registry`).

**How it showed.** The replicas were restored from a backup, with their first trust file. They served the backup's state, and refused writes for good.

**Cause.** A replica learned records only from the cosigners that its disk and trust file name. The present mirrors had its URL, and never called.

**Fix.** Mirrors ask each replica's `POST /v1/next-epoch` which epoch it has heard of, and send what it lacks. Records prove themselves, and a replica reads one only while it is stalled. Keeping records beside the trust file was not taken: that is lost with the machine, and is often read-only.

**Test.** `TestRestoredReplicaFindsTheRegistryThoughEveryCosignerThatItKnowsIsGone`, `TestReplicaTakesNoRecordThatTheTrusteesDidNotSign`.

**Cost.** One empty call from each mirror to each replica every 5 s, after the first epoch. A mirror must be able to reach a replica's public URL.
