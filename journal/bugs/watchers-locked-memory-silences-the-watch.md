# A stopped process that held the memory's lock kept `watch` from reporting a sale

**Found by** a model acting as tester of the fixes to the watch, the follower and WHOIS.

**How it showed.** Another process held the lock on the client's memory, as a command does if it is stopped while it saves a head. A running watch printed no event for as long as that lasted.

**Cause.** The watch had begun to remember a checkpoint before it reports from it, and waited for the lock with no limit.

**Fix.** `Client.Remember` gives up once another process has the lock after 2 s. The watch then warns, and reports. A plain deadline would have let a slow mirror keep a checkpoint out of the memory.

**Test.** `TestAStoppedProcessWithTheMemorysLockHoldsNoEventBack`.

**Cost.** While the lock is held, each round's events come 2 s late, and a lookup can later go back behind them.
