# A short outage ended a trustee's fetching ahead

**Found by** cutting the power of all three mirrors for seven seconds, [on separate machines](../separate-machines.md). Release 0.17.0 has it.

**How it showed.** A trustee who awaited the ruling ran through the remaining chunks, each of which failed, and said that it had fetched them all. The base failed too, so it replayed from the newest one, and its link was idle for 150 s. Once the ruling came it pulled a second base and 156 MB of entries, and was ready after 36 s. The verdicts were right. After a restart, the same step counted what the disk already had as just fetched, and promised 4 s for a minute's download.

**Cause.** `StockUp` left every failure to the replay, and its meter followed its place in the log.

**Fix.** It counts the chunks that no node gave, and is repeated until it misses nothing, or has gained nothing for a minute. Its meter counts only chunks that had to be fetched, as they arrive.

**Test.** `TestStockingUpCountsWhatAnOutageKeptFromItAndFetchesThatLater`, `TestStockingUpOutlastsAnOutageButNotALoss`.
