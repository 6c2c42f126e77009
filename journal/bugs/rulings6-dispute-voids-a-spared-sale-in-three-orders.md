# A repeated dispute still voids a spared sale, in three orders of edits

- **Found by** a model tester, as `tloss-dispute-voids-a-spared-sale-in-three-orders`.
- **How it showed.** A dispute had a theft from X, and disowned the real sale X. In each order below, X was voided by name with no `OVERRULED` for it, and `recover` exited 0 (2 of 2 each).
  1. The trustees moved the start and took X out of `"disowned"`. They repeated the dispute before they gave the `--take-back` for the start.
  2. They excepted X, moved the start by hand, and dropped the exception, which was now needless. They then repeated the dispute.
  3. They took X out of `"disowned"`, repeated the dispute, and then moved the start.
- **Cause.** In the first, the ledger noted nothing until the start was taken back. In the second, it did not count an exception that goes while its entry stands. In the third, it took the edit for a void that gave way to a theft.
- **Did a fix cause it?** No. 0.19.0 has all three, and 2622364c left them.
- **Fix.** `TakenBack.LettingGo` covers each entry that a theft named and no longer names, and never counts it as giving way. A start that was moved by hand already bound disputes before its take-back, and what went with it now does too.
- **Tests.** e2e/rulings `TestNoDisputeVoidsASparedSaleInAnyOrderOfEdits`, and `TestARecoveryAsksBeforeAnOlderFileVoidsASparedSale`.
