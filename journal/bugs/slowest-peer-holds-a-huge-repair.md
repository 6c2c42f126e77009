# The slowest peer held up the repair of a huge chunk

**Found by** a model acting as tester of the bounds on memory.

**How it showed.** A mirror lost the segment of a chunk of 138 MiB. One peer was fast, and another sent 500 kB/s. After 120 s the segment was still missing. Release 0.6.0 mended it in 9 s.

**Cause.** Since chunks are read under a limit, no true copy of a huge one fits. The search went on all the same, until every copy had sent 128 MiB or failed. That happened three times for each such chunk.

**Fix.** The first copy that is too large ends the search, and the chunk is read by blocks. That is right for any chunk, so a peer that floods gains nothing by it. The tester's script now takes 17 s, and nothing from the slow peer.

**Cost.** Such a chunk is still fetched about seven times over from the fast peer: 985 MB in that script, where 0.6.0 took 144 MB and held it all in memory.

**Test.** `TestTheRepairOfAHugeChunkWaitsForNoPeerThatItDoesNotNeed`.
