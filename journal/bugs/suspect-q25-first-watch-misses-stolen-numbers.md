# A first watch misses numbers that were stolen before it (open)

**Found by** a model that listed the known bugs from the manual and the journal. A test showed it before 0.14.0.

**How it shows.** An intruder logs a sale that the holder did not sign, and serves the state with it. The holder then begins to watch. Neither that sale nor the thief's resale is reported.

**Cause.** A first watch takes its numbers from a lookup, and begins at the present. Its [keys](suspect-q25-first-watch-counts-a-planted-key.md) are checked against the log, and its numbers are not.

**Untried.** It could follow the holder's logged transfers too, and report any that its keys did not sign. Until then `--from 0` reads them, and the monitor raises the alarm.

**Test.** `TestKnownIssueAFirstWatchMissesNumbersStolenBeforeIt`.
