# Sign was offered on a saved sale, and during a fence

**Found by** a model tester, in Chromium on 0.17.0: one of the page's smaller faults.

**How it showed.** After signing, the address also kept the link without that signature.

**Cause.** The review asked about neither, and never wrote the address.

**Fix.** It asks about both, and the address follows each signature.

**Test.** `TestASalesReviewNamesWhatItEndsAndIsSignedOnce` and `TestNothingIsSavedBehindAFence`.
