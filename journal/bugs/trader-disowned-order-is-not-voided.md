# An accepted dispute left an order standing that the stolen key had signed too

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** `rule` said that it would undo the entry, and wrote no void.

**Cause.** It guessed that the change falls with the key. An order needs no key of its holder.

**Fix.** [The next pass](trader-true-dispute-revives-a-theft.md) reads the verdict, and voids what still stands.

**Test.** `TestADisownedOrderFallsThoughItNeedsNoStolenKey`. Its first form passed without the fix, since `explain` words this case differently.

**Cost.** None.
