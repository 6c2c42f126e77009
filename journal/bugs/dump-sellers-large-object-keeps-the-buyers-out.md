# A seller's refused record left the buyer with no record or route

**Found by** a model acting as second tester of the fixes to `reconcile` and `record sync`.

**How it showed.** Half of a block was sold, and the seller's `inetnum` had 35 KB. The transfer was made, and the buyer's record waited in every run.

**Cause.** The deletion of what the sale left of the old record was tied to all the numbers of its name, also the sold ones. No release had this.

**Fix.** Behind a refusal by the rules, a deletion is tied only to the numbers that it deletes at.

**Test.** `TestASellersRefusedRecordHoldsBackNoneOfTheBuyers`.

**Cost.** None.
