# A first watch missed a second theft of recovered numbers, in another's name

**Found by** a model acting as tester of [the watch's look back](suspect-q25-first-watch-misses-stolen-numbers.md), by reading. A test shows it. It was not run on the real programs, since `cadastre-drill rob` always names the victim.

**How it shows.** A recovery undoes a forged transfer. An intruder takes the same numbers again, by a transfer that names another seller. A watch that is first started after that neither prints it nor watches them. A second theft that names the holder is printed.

**Cause.** The look back dropped the numbers of every transfer that a recovery had judged, even one that it set aside.

**Fix.** A judged sale takes only the parts that its verdict let stand. A judged transfer in another's name takes nothing, since no recovery lets that stand. Going only by whether the holder's own sale was set aside was not enough: it missed a first theft in another's name, and watched the sold half of a sale that fell in part.

**Cost.** If a later recovery revives a sale that an earlier one set aside, a first watch marks the buyer's resales until `--drop`.

**Test.** `TestAFirstWatchReportsASecondTheftInAnothersName`.
