# Documents that a later run found never reached replicas with delivered seeds

**Found by** a model acting as tester of the fixes to documents.

**How it showed.** A second `recover` found the unread documents in a directory, and exited 0. No replica got them.

**Cause.** They were added only to the seed in the recovery's directory.

**Fix.** The run sends them to the replicas of `--deliver`, under the new log key, and exits 6 until one has taken them. A replica stores only those that its log names and that are not erased.

**Test.** `TestDocumentsThatALaterRunFindsReachAReplicaThatCannotSeeTheSeed`, seen failing.

**Cost.** A new call on the private port, `/seed/2/documents`, and the file `documents.unsent`.
