# A source that trickles holds up a scan for 8 minutes

**Found by** a model that compared the manual's limits with its promises.

**How it shows.** One source begins each reply at once, and never ends it. Another has everything. Reading the log then costs 10 s more, and comparing the first source's copy, as `audit --scan` does, 475 s. The manual called this a limit.

**Cause.** A patient request's limit doubles up to four minutes, however few bytes have come.

**Fix.** A scan leaves a source that is below the fair rate after 25 s, and reports it as unread, unless no other claims those entries.

`TestScanReadsATileThatAlwaysTakesLong` had a small tile take 100 s beside a prompt source. For those 100 s that looks like this bug, so no program passes both tests. Its tile now has 2 MB, and the small one is demanded of a source that is alone.

**Test.** `TestASourceThatTricklesDoesNotHoldUpAScan` and `TestScanReadsASmallTileThatTricklesIfNoOtherSourceHasIt`.
