# A chunk that was proven as stored could not be read once copied

**Found by** a model acting as tester of the replay.

**How it showed.** A block named a word that only a later chunk adds. A replica copied it, logged `the archive is complete`, and
answered 503 for that tile. A backup of it was signed, and failed its own check.

**Cause.** A word beyond the dictionary decoded as zeros. One reader had the words up to that chunk, and the other the whole
segment's.

**Fix.** Every reader has only the words up to the chunk, and fails on any other. The entries still come out beside the error, so
a copy that 0.4.0 made of such a chunk can be read by tiles, and a node rewrites it.

**Test.** `TestAllReadersRefuseAWordThatALaterChunkAdds`.
