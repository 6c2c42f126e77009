# A notice offered a return to the pool that its holder had withdrawn

**Found by** a model tester of the fixes, as `rulings2-notice-offers-a-forged-return-to-the-pool`.

**How it showed.** The intruder logged a withdrawn return. With the registrar's key ruled stolen its verdict was `voided`, and the notice offered it.

**Cause.** [The first fix](suspect-notice-offers-a-proven-forgery.md) kept an exception for returns. A voided verdict hides any other fault. No fix caused it.

**Fix.** Only the holder knows whether it still wants to give numbers up, so the exception is gone. To prove the withdrawal in the notice would have taken a new format.

**Test.** `TestNoNoticeOffersAReturnToThePoolThatARulingUndid`.
