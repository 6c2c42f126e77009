# One mirror made a recovery lose a chunk of saved entries

**Found by** a model acting as tester of the operator's tools.

**How it showed.** An unsaved round across entry 65,536 was at the witnesses and one mirror. That mirror was lost once the witnesses had the record. The other two could not be fed, and the only way on gave up the whole chunk, with 65,101 saved entries that they both held.

**Cause.** A whole chunk that one source gave was only a hash in the seed, even if no other copy had its end. The saved entries cannot be proven under that hash without the rest.

**Fix.** The seed also takes every whole chunk that a node holds past the last fully cosigned checkpoint (`internal/recovery/unsaved.go`). That is at most one or two chunks, unless an intruder has flooded a mirror.

**Test.** `TestAnOpeningOutlivesTheOneMirrorThatHadItsLastWholeChunk` in `internal/recovery`.
