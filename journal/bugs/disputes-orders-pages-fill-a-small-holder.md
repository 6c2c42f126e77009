# Orders on a large AS set used up a small holder's addresses

**Found by** a model acting as tester of the fixes to disputes and sets.

**How it showed.** After five replacements by order, a holder of a /28 got "no address left" for its own.

**Cause.** An order deleted no old page, and no later command deleted one that an order had written.

**Fix.** Under [version 7](../rules-7.md) pages take no address, and the rules remove the old lists.

**Test.** `TestOrdersLeaveASmallHolderRoomForItsSet`, seen failing under version 6. The script exits 0.

**Cost.** It holds once the trustees adopt version 7, and members' programs must be upgraded to read or change sets.
