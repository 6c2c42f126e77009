# A resumed watch misses a theft of numbers whose undone sale a replica hides (open)

**Found by** a model acting as fixer, from a tester's lead.

**How it showed.** A holder sold a block, and its watch stopped after that. A recovery voided the sale. An intruder on the new replicas took the block again, by a forged allocation, and left the sale out of the history.
The resumed watch printed nothing. If it asks before the second theft, it gets the block from the list of holdings, and flags the theft. So does a watch of the whole log.

**Cause.** The position lacks the block. Only the replicas' list and their history tell the watch that it came back, and [neither is proven complete](../telling.md#what-a-replica-can-leave-out) under a hostile root.

**Fix.** None. Two were weighed, and neither was built. A position could keep every sale, but would grow for ever, and still lack those from before the first watch. The watch could read every quarantined entry from the mirrors,
since a verdict does not name its parties. An intruder's flood would then hold up every member's watch after each recovery. If the sale's branch was given up, no entry is left to read.
The holder's notice lists the undone sale, and the monitor finds the false seal.

**Test.** `TestKnownIssueAHiddenSaleThatWasUndoneHidesTheNextTheft`, which is expected to fail.
