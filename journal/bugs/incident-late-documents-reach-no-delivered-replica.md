# Documents that were restored late reached no replica of `--deliver`

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** A backup on the recovery's machine had 6 MiB of documents that the mirrors had lost. `recover` said "6 restored" and exited 0, and the replica never got them. A later run without `--deliver` also exited 0, having sent nothing.

**Cause.** The first run took it that replicas fetch restored documents for themselves. No run knew that an earlier one had delivered the seed, and sending to no replica counted as success.

**Fix.** Any run notes as unsent the restored documents that no node in reach gives, and waits up to `--timeout` for a replica to start and take them. `seed.sent` records a delivery. With it, a run that names no replica exits 6 while documents are unsent, or while only the own copy has some entries.

**Cost.** With `--deliver`, up to 256 MiB of restored documents are read once more from the mirrors, after writes have resumed.

**Test.** `TestAReplicaGetsTheDocumentsThatTheFirstRunRestoresAfterItsSeed` and `TestARunWithoutDeliverDoesNotForgetDocumentsThatNoReplicaHas`, both seen failing. The first at first proved nothing, since its replica could read the backup.

**Left, and not tried.** If every directory has a document, the mirrors are not asked for it, so it is [not seen to need sending](seed-delivered-replica-lacks-a-directorys-document.md).
