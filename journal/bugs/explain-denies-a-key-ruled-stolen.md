# `explain key:DIGITS` denied a key that had been ruled stolen

**Found by** a model using the product as its users would, once. A Go test reproduced it.

**How it showed.** After a recovery under a ruling, and a new audit, the first digits of the stolen key "name no key". All 64 digits worked.
So it was for a key that its holder had removed, and for one that the thief had added. A key that began with the same digits would have been taken in its place.

**Cause.** Digits were matched only against the contacts at the head, the signers of new root causes, and the draft's stolen keys.

**Fix.** They are matched against every key that was ever a contact or a trustee, that any ruling names, or that signed a listed verdict's change.

**Test.** `TestDigitsNameAKeyThatIsNoLongerAContact` in `internal/e2e/irregular`.
