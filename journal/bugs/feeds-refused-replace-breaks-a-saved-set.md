# A refused `as-set replace` destroyed the set that a colleague had just saved

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** Under version 5 of the rules two contacts replaced one large set 0.6 s apart. The first was saved and the second refused, and the set then had to be signed again.

**Cause.** A replacement took any unlisted page of its set for the leftover of a dead command, and wrote over it. It belonged to a list that was still on its way.

**Fix.** A page is written only where there is no record, or over the very same page. A replacement removes its set's unlisted pages only after it is saved, when the leader would refuse their lists.
It spares those of an order, and those written since its own drafting.

**An option that lost.** A command could remove its own pages when its list is refused. But a hostile leader can say "refused", and then log both.

**Cost.** A holder with very few addresses can run out of them after unfinished replacements of different lists. A shorter replacement frees them. Each replacement now reads the records of the holder's highest 4,096 addresses. Unlisted pages in a /64 stay. [Version 7](../rules-7.md) needs none.

**Tests.** `TestAReplacementOverwritesNoPageOfAnother`, seen failing, and `TestOnlyAReplacementFreesTheAddressesOfUnlistedPages`.
