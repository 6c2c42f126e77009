# One slow peer kept a new mirror from being fed

**Found** by a model acting as tester of 596c059d, which caused it. No release has it.

**How it showed.** A recovery had left 12 documents nowhere, and 8 MiB of others followed them. One mirror was down, one had a
link of 1 Mbit/s, and the third got an empty disk. Writes stopped for 82 s. With 0.12.0 that was 2.5 s.

**Cause.** `LookUpDocuments` asked every copy for the whole step, from the first absent document on. The slow copy sent all that
the leader had already, and the feed waited for the end of that.

**Fix.** It asks only for the stretches that are lacking. Writes came back after 8 s.

**Cost.** A request to each copy for each stretch. 0.12.0 made one for each document.

**Test.** `TestAFeedAsksPeersOnlyForTheDocumentsThatTheLeaderLacks`.
