# A document that only the directories hold reaches no replica of `--deliver`

**Found by** the model that fixed [its sibling](incident-late-documents-reach-no-delivered-replica.md), by reading. A model acting as tester of that fix showed it on the real programs, and on 0.13.0.

**How it showed.** The mirrors had lost a document, and the one directory source had it. `recover --deliver` said "0 restored, 0 missing" and exited 0. The replica, which could not see that directory, never became complete.

**Cause.** Nodes are asked only for documents that no directory has, and a directory that the seed lists [counts as in reach](../reach-of-new-nodes.md).

**Fix.** Once a seed is delivered, no directory counts as in reach for documents, so the seed and the replicas get those that no mirror has. The first run with `--deliver` checks that even if the report was final.
To download every document from the mirrors, beside five replicas that do the same, would be too dear. So `HandOn` makes tokens from the directories, and downloads only a range whose digest the mirror does not match.

**Cost.** After writes have resumed, such a recovery reads the directories' documents once more, and a mirror hashes its own. With no mirrors, or empty ones, all are copied into the seed and sent, even if a replica mounts the directory. None of that was measured at full size.

**Tests.** `TestADeliveredReplicaGetsWhatOnlyTheDirectoriesHold`, which was the known issue's, `TestAReplicaThatIsDeliveredAfterTheFinalReportGetsWhatOnlyTheDirectoriesHold`, which failed after the first half of the fix, and `TestADeliveredSeedCostsNoDownloadOfWhatADirectoryAndTheMirrorsHold`.
