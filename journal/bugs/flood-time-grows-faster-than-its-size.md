# A flood of forgeries took time that grew faster than its size

**Found by** a model acting as tester of the fix that put [claims on disk](known-k5-each-forgery-takes-memory.md).

**How it showed.** Three times the forged contacts took 4.3 times the processor time.

**Cause.** The table's own work is linear: for 0.3, 0.9 and 2.7 million keys it wrote 0.4, 0.8 and 0.9 pages a key, as its cache came to matter less.
We guessed that this was all. But a profile had 43% of the time in `ext4_block_write_begin`. A table is read in order when it doubles, so Linux read ahead,
and cached the file in ever larger pieces. Each later write of one page then walked all the blocks of its piece.

**Fix.** The file is marked as read at random. Processor seconds of `recover`, on five busy cores, by `TestAFloodNeitherBlocksARecoveryNorHidesAForgery` with `-flood.kind contacts`:

| Million forgeries | Before | After | Peak MiB after |
|---|---|---|---|
| 0.9 | 18.4, 16.1, 28.6 | 14.6 | 1,017 |
| 2.7 | 92.1, 102.5, 108.5 | 36.1 | 1,066 |
| 8.1 | 341.4 | 127.7 | 1,116 |

That is 16, 13 and 16 µs each. A table that the system has no memory to cache still costs a seek for each claim.

**Test.** `TestReadingATableInOrderDoesNotHaveItCachedInLargePieces`.
