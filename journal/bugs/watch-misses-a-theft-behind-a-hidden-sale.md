# A resumed watch misses a theft of numbers whose undone sale a replica hides (partly open)

**Found by** a model acting as fixer, from a tester's lead.

**How it showed.** A holder sold a block, and its watch stopped after that. A recovery voided the sale. An intruder on the new replicas took the block again, by a forged allocation, and left the sale out of the history.
The resumed watch printed nothing. If it asks before the second theft, it gets the block from the list of holdings, and flags the theft. So does a watch of the whole log, unless the sale's branch was given up.

**Cause.** The position lacks the block. Only the replicas' list and their history tell the watch that it came back, and [neither is proven complete](../telling.md#what-a-replica-can-leave-out) under a hostile root.

**Fix.** The position keeps each sale that the watch has read, with its entry. If that entry is given up, the numbers are the holder's again, and a theft is flagged. If the history after a recovery lacks it,
and the registry does not list the numbers, the watch names them in the warning that an undone sale gets. The sales follow the position's keys, where 0.6.0 passes over them.

**Cost.** A position grows by up to 64 sales. More are kept in a file, like a long list of numbers.

**What is left.** A sale from before the watch's first run is in no position, unless that run was `--from 0`. The watch could read every quarantined entry from the mirrors, since a verdict does not name its parties.
An intruder's flood would then hold up every member's watch after each recovery, so that was not built. If the sale's branch was given up, no entry is left to read.
The holder's notice lists the undone sale, and the monitor finds the false seal.

**Test.** `TestAnEarlierRunsSaleThatIsUndoneAndHiddenIsNamed` and `TestATheftIsFlaggedAfterTheBranchOfAnEarlierRunsSaleWasGivenUp`. `TestKnownIssueAHiddenSaleThatWasUndoneHidesTheNextTheft` is expected to fail.
