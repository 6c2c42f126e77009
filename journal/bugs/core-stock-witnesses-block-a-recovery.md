# With 6 stock witnesses and 12 others offline, writes went on and no recovery could stop them

**Found by** a model acting as tester of the core (`core-stock-witnesses-block-a-recovery`).

**How it showed.** `init` accepted 6 stock witnesses of 40. With 12 of the others offline, 28 cosigned writes, and only 22 could answer a fence. A pause and a recovery were refused.

**Cause.** The limit on stock witnesses left room for the liars, and none for witnesses that are offline.

**Fix.** A founding, an upkeep and a recovery refuse a roster whose stock witnesses would leave no quorum for a fence with 3 in 10 offline. That allows 3 of 40. A registry that has more may keep them, so that its recovery is not held up, but cannot add to them.

**Why no recovery can make do with 22.** A write's quorum may have as few as 19 of the 34 that can answer. To meet that in 10, of whom one is honest, takes 25 answers. So a registry that has 4 to 6 must replace some by an upkeep.

**Tests.** `TestANewRosterLeavesARecoveryPossibleWithTwelveOfFortyOffline`, in `trust`, and `TestARecoveryFinishesWithTheMostStockWitnessesAndTwelveOthersOffline`, in `internal/incident/recovery`. The find's script can no longer set up, since `init` refuses its roster, and these two keep its scene. The other tests of stock witnesses had 6 with 12 offline. They now have 3 with 15 offline, which leaves the same 22 that can answer.
