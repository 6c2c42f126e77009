# A resumed watch misses a theft of numbers whose undone sale a replica hides

**Found by** a model acting as fixer, from a tester's lead.

**How it showed.** A holder sold a block, and its watch stopped after that. A recovery voided the sale. An intruder on the new replicas took the block again, by a forged allocation, and left the sale out of the history.
The resumed watch printed nothing. If it asks before the second theft, it gets the block from the list of holdings, and flags the theft. So does a watch of the whole log, unless the sale's branch was given up.

**Cause.** The position lacks the block. Only the replicas' list and their history tell the watch that it came back, and [neither is proven complete](../telling.md#what-a-replica-can-leave-out) under a hostile root.

**First fix.** The position keeps each sale that the watch has read, with its entry. If that entry is given up, the numbers are the holder's again, and a theft is flagged. If the history after a recovery lacks it,
and the registry does not list the numbers, the watch names them in the warning that an undone sale gets. The sales follow the position's keys, where 0.6.0 passes over them.

**Its cost.** A position grows by up to 64 sales. More are kept in a file, like a long list of numbers.

**What that left.** A sale from before the watch's first run is in no position, unless that run was `--from 0`.

**Fix.** After a recovery, the watch reads the holder's sales [from the log](../watch-past.md), back to the first entry that was set aside. It names the numbers of each that is not shown to stand.

**What cannot be fixed.** If a sale from before the first run was given up, and not set aside, no entry is left to read. The log is then the same as if there had been no sale, and the intruder writes the list of holdings.

**Test.** `TestAnEarlierRunsSaleThatIsUndoneAndHiddenIsNamed` and `TestATheftIsFlaggedAfterTheBranchOfAnEarlierRunsSaleWasGivenUp`. For a sale before the first run, `TestAHiddenSaleThatWasUndoneDoesNotHideTheNextTheft`.
