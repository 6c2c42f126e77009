# The leader saved a held-back order once the holder had written over the later one

**Found by** the model that made the [earlier fix](held-back-order-undoes-one-of-version-4.md), which left it open (row Q8). Releases 0.11.0 and 0.12.0 have it.

**How it showed.** Under version 3 or 4, an order on a record was drafted and held back. The numbers were sold, ordered on, and bought back, and their holder wrote the record. The held order was then saved, even after an upkeep to the newest rules.

**Cause.** Admission looked for the later order's stamp in the record. Any later write or deletion removes that.

**Fix.** It no longer looks at the record. It refuses every record order that was drafted before version 5, if its numbers have changed hands since. An order for another holder needs such a transfer, and the holding's `Since` only rises.
Orders that are logged already, or that a hostile leader logs, keep their effect, and an audit lists them as `late-order`.

**Cost.** Under version 3 or 4, an order for a buyer that is drafted before the sale is saved must be signed again.

**Test.** `TestAHeldBackOrderIsRefusedThoughTheRecordNoLongerShowsTheLaterOne`, seen failing.
