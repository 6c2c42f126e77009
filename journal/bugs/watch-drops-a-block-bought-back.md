# A watch missed the theft of a block that was sold and bought back, once a recovery undid both

**Found by** a model acting as tester of the last fixes to the clients.

**How it showed.** A holder sold a block, ran its watch, and bought the block back. A recovery voided the sale, so the block was the holder's by its first title. An intruder then allocated it from the pool.
The next watch printed that as `not_held`, warned of nothing, and left the block out of its position.

**Cause.** A watch that read an undone purchase itself took it as proof that the numbers were not the holder's, though the recovery may also have undone a sale from before its position.
The warning of an undone sale was silent too, since it left out all numbers that the watch followed, and those include the numbers of undone transfers.

**Fix.** The numbers of an undone purchase count as the holder's from the recovery on, and are named if the registry does not list them, whichever run read the purchase. That does not depend on a replica showing the sale.
The warning of an undone sale leaves out only numbers that have counted as the holder's.

**Rejected.** Doing this only if the ruling reaches back before the position: a recovery also sets aside forgeries, and sales that relied on them, which no ruling names.

**Cost.** More false alarms. The rightful holder's changes after an undone purchase, or an undone forged gift, are flagged until the buyer takes the numbers out of the position. That was already so if an earlier run had read the purchase.
A watch from an old entry does the same for old recoveries.

**Test.** `TestATheftOfABlockThatWasSoldAndBoughtBackIsFlaggedOnceBothAreUndone`, `TestAnUndoneTransferThatTheWatchReadDoesNotSilenceItsWarningOfAnUndoneSale`.
