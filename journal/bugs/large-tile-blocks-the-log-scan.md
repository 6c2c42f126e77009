# One tile over 8 MiB stopped every client's reading of the log

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** One member saved 256 records of about 32 KiB in a row. From then on, a saved change that was sent again with one more signature ended with status 3 on every run,
and `change withdraw` of an older draft whose numbers had moved failed.

**Cause.** The scan read entry tiles on the pool for lookups, which takes 8 MiB. A tile may have 256 × 65,537 bytes. The other reader of tiles, `internal/archive/tiles`, had the right limit.

Two more things could stop a scan for good. Sixteen tiles were fetched together and counted only if all came before the call ended, which large ones on a slow link never do.
And the withdrawal's scan began afresh on each run.

**Fix.** Tiles have a pool that takes the largest. Only a stretch's first tile may use all of the call's time, and the stretch keeps the tiles before a late one. Both scans keep their place by `scanKept`.
A scan may now hold 256 MiB of replies for each replica that it asks, and a withdrawal that scans leaves a small file under `searches/` in the client's memory.

**A fix that failed.** Beginning each stretch with one tile, and asking for more as they came quickly, read one tile a stretch from a replica with a long delay. `TestReadingTheLogForACopyGoesOnWhereItStopped` caught it. [A later fix](scan-stuck-on-large-tiles.md) goes by the first tile's size instead.

**Test.** `TestTilesOfTheLargestEntriesDoNotStopASearchOfTheLog`, `TestASearchOfTheLogKeepsWhatItReadBeforeATileThatTookTooLong`.
