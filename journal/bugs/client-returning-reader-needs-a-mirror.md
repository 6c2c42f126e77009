# A newly seeded replica cannot serve a returning client while no other copy answers

**Found by** a model acting as tester of the client.

**How it showed.** After a recovery, with the mirrors down, every lookup of a client that remembered an old checkpoint failed. A newcomer got answers.

**Cause.** The consistency proof needs hashes inside a chunk, and a seed has one hash for each chunk.

**Fix.** None: this is open. Nobody in reach holds those hashes, and the client cannot have kept them, since they cover entries after its checkpoint.
A seed with every leaf's hash would take 19 GB for 600 million entries. Going on without the proof would give up the check for a fork.
The lookups work again once any copy answers, or the replica has the chunk.

**Test.** `TestKnownIssueSeedAloneCannotLinkAnOldCheckpoint`, which is skipped while it fails.
