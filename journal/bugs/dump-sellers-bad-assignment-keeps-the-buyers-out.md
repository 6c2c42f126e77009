# A seller's refused assignment kept the buyer's out

**Found by** a model acting as second tester of the fixes to `reconcile` and `record sync`.

**How it showed.** A sale cut an assignment, and the seller's successor to it did not nest. The buyer's new assignment waited in every run.

**Cause.** As [for a large object](dump-sellers-large-object-keeps-the-buyers-out.md). No release had this.

**Fix.** The same change.

**Test.** `TestASellersRefusedRecordHoldsBackNoneOfTheBuyers`.

**Cost.** None.
