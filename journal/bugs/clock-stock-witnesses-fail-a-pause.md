# Nothing said that stock witnesses do not count for a pause

**Found by** a model acting as tester of the core under faults, on release 0.13.0.

**How it showed.** The quorum was met only with a stock witness. Writes went on, but `operator pause` failed, and said to repeat it when `status` showed the quorum, which it did already.

**Cause.** A stock witness cannot store the list of holds, so a confirmation needs a quorum of the others. The error, `status` and the manual named only audits, upkeeps and recoveries.

**Fix.** All three now say so. The refusal stays, as part of [the known issue](core-stock-and-offline-block-recovery.md), and the order is in force meanwhile.
Counting stock witnesses would lose confirmed holds: with 6 of them, 19 of the other 34 would store a list and a new leader hears 19. Those share 4, and 9 may lie.

**Test.** `TestUnconfirmedEditSaysThatStockWitnessesDoNotCount` in `internal/replica/holds`.
