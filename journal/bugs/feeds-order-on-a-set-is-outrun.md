# A holder's key could make the trustees' order on an AS set do nothing

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** While the trustees signed the removal of a member, the holder's key added it again. The order was saved, and the member stayed.

**Cause.** Readers put lists in order by a line `seen` in their value, which was fixed at drafting.

**Fix.** [Version 7 of the rules](../rules-7.md) orders lists by their stamps, and an order's is that of its place in the log. The command no longer asks whether the set exists, so ending it for a while stops no order.

**Test.** `TestNoKeyOutrunsAnOrderOnASet`, seen failing under version 6, and `TestListsGiveASetItsMembers`. The script exits 0.

**Cost.** It holds once the trustees adopt version 7, and members' programs must be upgraded to read or change sets. `remove` or `replace none` of an absent set exits 2, as the leader's refusal, and not 1.
