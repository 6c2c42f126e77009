# Ids that shifted among holders counted as sales

**Found by** a model acting as tester of the clients and connectors, by reading. The model that fixed it reproduced it.

**How it showed.** A producer numbers its holders in sequence, and one leaves or joins. With no organisations, `reconcile` planned to sell each later holder's numbers to its neighbour. With them, it had each rename refused.

**Cause.** The importer took an id for staying if the file had it at all, so it saw no fresh ids.

**Fix.** An id stays only if it keeps some of its numbers. A newcomer whose id is restored to another holder gets one that is made from that id and its lowest row.

**Test.** `TestIDsThatShiftAmongHoldersAreNoSales`, seen failing. From the holders' rows in AFRINIC's file of 2024-10-16 to those of 2026-05-05 (a second run found nothing each time):

| Ids | Transfers before | Transfers now |
|---|---|---|
| as published | 933 | 933 |
| numbered by first row | 7,854 | 900 |

**Failed attempt.** The first form took two holders that exchanged all their rows for shifted ids, and `TestNoHoldMakesReconcilingLoseARoute` failed. A shift now needs three.

**Cost.** An unusual share of holders that pass all their rows round, with the dates kept and no organisations, is taken for a shift. A shift of only a few ids [still counts as sales](some-fresh-ids-count-as-sales.md). A newcomer that has the id of a holder which has left is taken for that holder, as before.
