# Valid changes by a registrar's key cost an audit four times their size in memory

**Found by** a model following up earlier testers' leads.

**How it showed.** 24,000 changes of 31 KiB made an audit take 4.8 GiB, and write 730 MiB of findings.

**Cause.** The list for review was bounded by count alone.

**Fix.** It keeps the newest changes that also fit in 32 MiB. `reviewable` still counts them all, and `explain key:` lists them all.

**Test.** `TestTheReviewListIsBoundedInBytes` in `internal/replay`.
