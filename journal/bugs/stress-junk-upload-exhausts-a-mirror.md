# A junk upload of 105 bytes had a mirror read most of a tile

**Found by** a model acting as tester of floods and limits.

**How it showed.** 2,000 connections took a mirror past 1 GiB in under 10 s.

**Cause.** To check a package's proof, the mirror read and hashed the tile's earlier entries, which can take 16 MiB.

**Fix.** `merkle.RootAfter` takes at most eight stored hashes in their place.

**Tests.** `TestJunkUploadReadsNoEntries` in `internal/mirror`. `TestRootAfterAgreesWithRootOf` in `internal/merkle`.

**Cost.** An upload no longer happens to notice damage in the entries just before it.
