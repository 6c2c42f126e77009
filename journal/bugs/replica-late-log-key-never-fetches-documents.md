# A replica that got the new log key late never fetched a document

**Found by** a model acting as tester of the replicas.

**How it showed.** The key's file came 5 s after the upkeep. Every peer answered that replica's requests for documents with 401 until it was
restarted.

**Cause.** `meetPeers` read the key once in each epoch.

**Fix.** While the key is lacking, the replica looks for it each second, and gives it to the archive.

**Test.** `TestLogKeyThatComesLateIsUsedToFetchDocuments` in `internal/replica`.
