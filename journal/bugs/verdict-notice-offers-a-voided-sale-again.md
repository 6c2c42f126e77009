# A notice offered a copy of a sale that the trustees had voided

**Found by** a model tester of release 0.17.0, as `verdict-notice-offers-a-voided-sale-again`.

**How it showed.** The intruder logged a coerced sale twice. The notice refused the first, and offered the second.

**Cause.** The notice kept its own list of voided indexes. A void covers an ID.

**Fix.** It asks `rules.Rulings`. A change that a stretch voids is no longer offered either.

**Test.** `TestNoNoticeOffersACopyOfASaleThatWasVoidedByName`.
