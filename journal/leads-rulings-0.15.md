# Two leads about a recovery's lists

A model tried each on the code after 0.14.0.

## The list of untried changes may miss a revived forgery

**Not reproduced.** The list stands in for a replay without the ruling, if that runs out of its allowance. 0.11.0 had [two such gaps](bugs/untried-list-misses-an-order.md).

The lead said that no test guards the list. One does: `TestNoChangeFaresOtherwiseUnlessItIsSettledOrInDoubt` compares it with a true replay without the ruling, for four rulings on each random history. It passed on 150 histories, where it usually has 24. That is weak evidence, since random histories had not shown the two known gaps either.

So `replay.Doubts` was also read against what a verdict of version 7 depends on:

| A change could fare otherwise through | Why it is listed or settled |
|---|---|
| Contacts, thresholds, withdrawals | The replay of authority judges those exactly. |
| A holding's holder or stamp | Both parties of a transfer that differs are in doubt at its numbers, and that spreads. |
| A record's cell, an AS set or its waiting pages | All have the record's name, which is in doubt once a change to it is. A transfer that drops them puts its parties in doubt. |
| The rank of orders | A record's or set's subjects go by its name. Any order of a holder that is in doubt is listed, at any number. |
| The floor that an emptied field raises | This looked like a gap, if the floor could pass the fallen edit's stamp. It stays below that stamp, which `Doubts.edit` keeps. |

Version 8 was not read.

## Notices omit a short name that a recovery withdraws

**Reproduced**, for the report too, and for a restored name. It is [fixed](bugs/notices-omit-a-withdrawn-short-name.md).
