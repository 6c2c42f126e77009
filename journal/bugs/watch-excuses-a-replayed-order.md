# A watch excused a replayed or withdrawn sale if the trustees had signed it too

**Found by** a model acting as tester of the clients.

**How it showed.** An intruder logged again a sale that the holder and the trustees had signed, after the block was bought back or an order had withdrawn it. The watch flagged nothing, and dropped the block.

**Cause.** The watch had its own copy of the rules on stamps, which passed every order. It also missed that a purchase by order takes the highest stamp.

**Fix.** The copy is gone. The holder's transfers and withdrawals since the sale's stamp, and then the sale, are applied by the rules to a small state. The position marks orders.

**Cost.** An order now takes the holder's history back to its stamp, as other sales do. A purchase that the trustees signed counts as an order for its seller, whose last resort the watch does not know.
So if that seller has none, a resale that was drafted before the purchase was saved is flagged.

**Test.** `TestASaleThatCanNoLongerApplyIsATheft`, `TestADeadSaleIsFlaggedThoughTheReplicaHidesWhatAnEarlierRunRead` and `TestAnOrderThatPrevailsIsNoTheft`.
