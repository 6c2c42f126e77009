# A flood crowds a like forgery out of the report

**Found by** a model reproducing known issues.

**How it showed.** After 263,144 copies of a forged transfer between holders that do not exist, a real theft is not in the findings' list. So the report and its list of victims leave it out, though they say that there may be more. The theft is still undone, and `verdicts`, `explain` and the notices have it.

**Cause.** The list is of bounded size, and takes the first of each class, fault and operation. The victims were worked out from that list.

**Fix.** The audit makes one more pass over the whole ledger, and notes in `harms` each holder that was robbed or had a change forged in its name. The list of victims takes those in.
Only holders that exist are noted, and no ranges, so the memory is bounded by the state, which is held anyway. That also names the victims that came after the limit of a million ranges.
Without ranges, a thief that passes numbers on is told from a victim thus: a transfer that falls went to it earlier, and it holds none of the numbers at the head.

Sharing the list out by party was rejected. The log key can forge any number of transfers that differ, each from a real holder, so no bounded list has every forgery.

**What stays partial.** The report's list of changes, its amounts of numbers, and its groups of gainers and later buyers. It says so, and `explain` and the notices have the rest.
A thief counts as a victim if its sale spans over 64 holdings and is not refused for want of the numbers.

**Cost.** Each skipped change is decoded once more, on one core. That was not measured.

**Test.** `TestAFloodOfLikeForgeriesHidesNoVictim` in `internal/audit`. It replaces the known issue's test, which asked that the forgeries themselves be listed.
