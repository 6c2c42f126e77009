# Withheld histories held up a first watch's alarms

**Found by** a model acting as tester of [the interim watch](standin-first-watch-is-blind-while-it-reads.md).

**How it showed.** A first watch of 8 holders read a slow log, and the replica answered all but histories. A sale was told after 122 s, and after 2 s if it answered those too.

**Cause.** `interim.watch` read each holder's history in turn before it reported anything. Only each page had a limit, so by the code a replica that drags them out got 200 minutes a holder, or until the log was read.

**Fix.** Give them all one `historyPatience`. The holders that are left get the registry's list, as when a history fails.

**Cost.** Events can still wait a minute. After that, an earlier theft from a holder that is left is told only once the log is read.

**Test.** `TestAnInterimWaitsForWithheldHistoriesOnlyOnce`, seen failing.
