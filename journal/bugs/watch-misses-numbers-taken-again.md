# A watch missed numbers that a recovery gave back, if they were stolen again before it asked

**Found by** a model acting as tester of the clients, by reading. A model acting as fixer reproduced it.

**How it showed.** A recovery voided a sale, and a forged allocation then took the same block. A resumed watch printed the sale as revised, and nothing of the
allocation, so the holder would think that it had the block. A watch that had run all along printed the allocation as `not_held`.

**Cause.** Only the registry's list told a watch what was given back, and the second intruder had written that list.

**Fix.** A watch learns the verdicts on the transfers that it has read before it marks what follows the recovery, so it flags the allocation. For a sale from before its start it
warns that the numbers are not listed, and gives a position that shows what was done to them. It does not count them as the holder's unasked, since a sale can be set aside just because
they never were. A sale that has no verdict, since its branch was given up, is only named by its index.

**Test.** `TestAWatchSaysThatNumbersWhichWereGivenBackHaveGoneAgain`, `TestARunningWatchFlagsATheftOfNumbersWhoseSaleItSawUndone`.
