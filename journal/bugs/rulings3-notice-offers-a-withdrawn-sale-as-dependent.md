# A notice offered a withdrawn sale whose verdict was `dependent`

**Found by** a model tester of the fixes, as `rulings3-notice-offers-a-withdrawn-sale-as-dependent`.

**How it showed.** The buyer's signer had been added by a stolen key, so the sale fell for want of authority, and its withdrawal never showed.

**Cause.** A verdict has only the first fault. [Two earlier fixes](rulings2-notice-offers-a-forged-return-to-the-pool.md) went by its class. No fix caused it.

**Fix.** The missing fact was how far the rules had got. A sale is offered to its seller only if it fell at its numbers, which the rules look at last.

**Test.** `TestNoNoticeOffersASaleThatFellBeforeAWithdrawalCouldShow`.
