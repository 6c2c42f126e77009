# Each request for an old tile's hashes decoded that tile by itself

**Found by** a model acting as tester of floods and limits.

**How it showed.** 2,000 small GETs grew a mirror or a replica by over 1 GiB within 2 s.

**Cause.** Neither the cache of hashes nor the routes above it bounded the callers who missed. And a read of one tile decodes, and kept, its whole block of 2,048 entries, which can take 128 MiB.

**Fix.** A log hashes eight tiles at once, and a caller looks in the cache again when its turn comes. Loads that wait for a peer have other turns, or two logs could wait for each other. Two large blocks are decoded at once for a part of them, and the reader keeps only that part. `/v1/consistency` has turns for each address. Every route of a mirror or witness declares its cost to `witness.NewPort`, which gives out the turns and charges unread replies. That also covers a mirror's set-aside entries.

**Tests.** `TestABurstOfColdHashesReadsFewTilesAtOnce` in `internal/archive/logstore`, `TestATileOfALargeBlockKeepsOnlyItself` in `internal/archive/segment`, `TestNoRouteReadsTheLogOutOfTurn` in `internal/server`, and `TestEachCostBoundsAFloodAndLetsAnotherHostIn` in `internal/witness`.

**Cost.** A damaged tile is tried twice on the disk before peers are asked. Parts of blocks of over 4 MiB are copied once more.

**Failed first.** Eight turns alone still passed 1 GiB. The guess that a read costs one tile was wrong by a factor of eight or more.
