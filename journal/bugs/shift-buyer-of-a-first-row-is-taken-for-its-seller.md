# The buyer of a first row was taken for its seller

**Found by** a model acting as tester of [the fix for shifted ids](shifted-ids-count-as-sales.md), by reading. It then showed it on the real programs.

**How it showed.** A producer counts its holders in the order of their first rows. A newcomer bought a holder's first row, and so got its id. `reconcile` exited 0. It gave the seller's identity and history to the buyer, enrolled the seller anew, and sold that its other rows. Where only the seller's id changed, and it had an organisation, 0.13.0 was right.

**Cause.** An id stayed with any of its numbers, even a row with a new date and another organisation.

**Fix.** In judging a shift, an id stays only with a row that would match it: one of the same date and no other organisation. In matching holders, an id with no row of unchanged date yields to an organisation that has one.

**Test.** `TestABuyerThatGetsItsSellersIDIsAnotherHolder`, seen failing.

**Cost.** One more pass over the rows. If few ids shift, and there are no organisations or the sale keeps its date, the buyer is still taken for the seller. Those are also the files of [a sale of the other rows](some-fresh-ids-count-as-sales.md).
