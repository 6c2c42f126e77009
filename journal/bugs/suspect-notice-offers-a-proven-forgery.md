# A notice offered a proven forgery to be made again

**Found by** a model tester of release 0.17.0, as `suspect-notice-offers-a-proven-forgery`.

**How it showed.** A clerk's key, with only the edit role, signed a sale. Once the thief's key was ruled stolen, the victim's notice offered it, and `change again` drafted it.

**Cause.** The ruling turned the verdict into `voided`, and the notice offered any such change that a present contact had signed.

**Fix.** [The rules say whether keys suffice](../asking-the-rules-about-keys.md) for a transfer. A voided change is offered only if it is a purchase.

**Test.** `TestNoNoticeOffersASaleThatAClerksKeyForged` and `TestNoNoticeOffersASaleToAHolderWhoseKeyIsRuledStolen`.

**Cost.** An honest sale to a buyer whose key was stolen, or one that needed a stolen key's second signature, must be made with `transfer`.
