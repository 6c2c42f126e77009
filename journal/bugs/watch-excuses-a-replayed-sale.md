# A watch took an old or withdrawn sale, logged by an intruder, for the holder's own

**Found by** a model acting as tester of the clients.

**How it showed.** An intruder logged a sale that the holder had withdrawn, or whose block it had bought back. The watch flagged nothing, marked the resale `not_held`, and dropped the block.

**Cause.** A sale was the holder's own if any contact had signed it.

**First fix.** A sale is flagged, with the reason under `dead`, if its context has ended, or if a withdrawal or a purchase that outranks it lies between its stamp and its place. The watch goes by what it has read, and by the holder's history
for what came before its position. If it gets no history, the numbers stay the holder's and the position stays before the sale.

The position also keeps the withdrawals and sales that the watch has read, so that a replica cannot hide those: they are judged [like the rest](watch-excuses-a-replayed-order.md).

**Its cost.** A sale that was drafted before the position takes the holder's history back to its stamp. While the replicas give none, the buyer's changes are flagged.

**What that left.** A hostile replica can leave that withdrawal or purchase out of the history, if the withdrawal or the sale's first copy came before the watch's first run. Only the log from the sale's stamp on shows that there is none.
Reading it was rejected: nearly every honest sale is drafted before a scheduled watch's position, so each would cost days of the log, with false alarms until that was read.
The buyer's signatures and withdrawal are not checked, since the holder did sign such a sale, and has not taken it back. Roles and thresholds were first left out for that reason too, [which was wrong](watch-excuses-a-sale-by-too-few.md).

**Fix.** What lies between a sale's stamp and the watch's start is read [from the log](../watch-past.md) after all. A day of a registry with 100 million changes a year is about a second of reading.

**Test.** `TestASaleThatCanNoLongerApplyIsATheft`, `TestADeadSaleIsFlaggedThoughTheReplicaHidesWhatAnEarlierRunRead` and `TestASaleThatWasSignedBeforeItsPurchaseWasSavedIsNoTheft`. For the hidden entries, `TestADeadSaleIsFlaggedThoughTheReplicaHidesWhatCameBeforeTheFirstRun` and `TestAMirrorCannotHideTheHoldersPast`.
