# After a round with no seal, a lookup went back behind the watch

**Found by** a model acting as tester of the fixes to the watch and the follower.

**How it showed.** The watch printed a sale, and a lookup with the same memory showed the seller.

**Cause.** The memory took only checkpoints that end in a seal.

**Fix.** It takes any whose last entry is proven. No answer can be proven at one without a seal.

**Test.** `TestNoLookupGoesBackBehindAnEventOfARoundWithNoSeal`.

**Cost.** Lookups with that memory fail until a later checkpoint is sealed. Until a newer program has stored one, 0.11.0 calls that memory damaged.
