# Valid changes by a registrar's key cost an audit four times their size in memory

**Found by** a model following up earlier testers' leads.

**How it showed.** 24,000 changes of 31 KiB made an audit take 4.8 GiB, and write 730 MiB of findings.

**Cause.** The list for review was bounded by count alone.

**Fix.** It keeps the newest changes that also fit in 32 MiB. `reviewable` still counts them all, and `explain key:` lists them all.

The find's script, whose bound is 3,584 MiB, still fails on 32 cores: the audit took 3,909 MiB, against 3,357 on 20 cores and about 2,150 twice on 10. The files stay bounded. So memory seems to grow with the cores. That is open, and no test shows it.

**Test.** `TestTheReviewListIsBoundedInBytes` in `internal/replay`.
