# Fresh ids counted as sales if any old id stayed

**Found by** a model fixing the same for a file in which all ids are fresh.

**How it showed.** Nine of ten holders had new ids and unchanged rows. `reconcile` planned nine enrolments and sales.

**Cause.** One old id proved to the importer that none had been drawn afresh.

**Fix.** Ids are also fresh if an unusual share of the oldest holders turn up under new ones. The share is that of a large loss.

**Test.** `TestManyFreshIDsAreNoSalesThoughOthersStay`, seen failing. From AFRINIC's file of 2024-10-16 to that of 2026-05-05, with some ids replaced (a second run found nothing each time):

| Ids replaced | Enrolments | Transfers |
|---|---|---|
| none | 236 | 935 |
| 3% | 313 | 1,183 |
| 10%, 50%, 90% or all | 231 | 902 |

**Cost.** In such a file, a buyer that keeps a vanished seller's dates is taken for the seller, as it was when all ids are fresh.

## Why no fix exists

This is about the table's last two lines. Between those real files, five holders vanish, and a new id has their rows with the same dates. For three, every column of every row is the same. A fresh id gives those very bytes, and needs the opposite answer. Only an organisation's key tells the two apart, and it is used where the files have one. Without it the program can only go by which is likelier.

## In 0.15.0

The run [asks](../reconcile-asks-who-is-who.md): `TestOnlyTheOperatorTellsAFreshIDFromASale`.
