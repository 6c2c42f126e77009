# A flood crowds a like forgery out of the report

**Found by** a model reproducing known issues.

**How it showed.** After 263,144 copies of a forged transfer between holders that do not exist, a real theft is not in the findings' list. So the report and its list of victims leave it out, though they say that there may be more. The theft is still undone, and `verdicts`, `explain` and the notices have it.

**Cause.** The list is of bounded size, and takes the first of each class, fault and operation. The victims are worked out from that list.

**Fix.** None: it is open, and no fix was tried. Sharing the list out by party would pass the test, but the log key can forge any number of transfers that differ, each from a real holder. So no bounded list has every forgery. The victims could still be complete, if they were worked out from the whole ledger, with their ranges on disk.

**Test.** `TestKnownIssueAFloodOfLikeForgeriesHidesAVictim` in `internal/audit`.
