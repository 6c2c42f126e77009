# A first watch misses a second theft of recovered numbers, in another's name (open)

**Found by** a model acting as tester of [the watch's look back](suspect-q25-first-watch-misses-stolen-numbers.md), by reading. A test shows it. It was not run on the real programs, since `cadastre-drill rob` always names the victim.

**How it shows.** A recovery undoes a forged transfer. An intruder takes the same numbers again, by a transfer that names another seller. A watch that is first started after that neither prints it nor watches them. A second theft that names the holder is printed.

**Cause.** `estate.take` drops the numbers of every transfer that a recovery has judged, even one that it set aside.

**Untried.** What a recovery quarantined stays so, unless the next adopts other verdicts. So it could keep the numbers at which the holder's own sale was skipped, and pass over other holders' transfers. It would need the verdicts' skipped numbers, and an error there marks honest sales as thefts. Until then `--from 0` reads the theft, and the monitor raises the alarm.

**Test.** `TestKnownIssueAFirstWatchMissesASecondTheftInAnothersName`.
