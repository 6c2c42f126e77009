# In a long log, a first watch missed other holders' transfers of its numbers

**Found by** a model acting as tester of [the fix](suspect-q25-first-watch-misses-stolen-numbers.md) in which this was a hole, by reading. It then showed it on the real programs. No release had that fix.

**How it showed.** `cadastre-drill rob` took a block, the victim wrote 20 MB of records, and the block was moved on. A first watch printed the theft, and not the later transfer. With small records it printed both. A theft in another's name was not printed at all. The numbers were watched in each case.

**Cause.** The log is read in batches, of at most 64 chunks or 16 MiB of kept entries. Each began with a sieve that had no numbers, so it dropped any transfer that did not name the holder.

**Fix.** `sieveOf` gives each batch the numbers that the holder has by then, as the running watch does.

**Test.** `TestAFirstWatchKeepsItsNumbersThroughALongLog`, seen failing.

**Cost.** One sort of those numbers for each batch.
