# A watch from an index judged by today's demand

**Found by** a model acting as tester of the stated limits.

**How it showed.** One key of two lifted `routing-threshold` and logged a route. A watch from before both gave the route no mark.

**Cause.** It took the thresholds from the present state. The transfer and manage thresholds had the same fault.

**Fix.** All three are worked out for the watch's own entry, from [the holder's past](suspect-q25-first-watch-counts-a-planted-key.md). If one has not changed since, a higher listed value still counts.

**Test.** `TestAWatchFromAnIndexJudgesByTheDemandOfItsOwnEntry`, `TestAWatchFromAnIndexJudgesByTheThresholdOfItsOwnEntry`.

**Cost.** That of reading the past.
