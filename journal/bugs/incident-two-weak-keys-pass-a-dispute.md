# A stolen key lent its manage role to an edit key, and the thief's dispute was taken

**Found by** a model acting as tester of the incident tools.

**How it showed.** A dispute that excepted a theft was held back if a key that was ruled stolen signed it, or an edit key. Signed
by both, it was taken with no caution, and the theft stood.

**Cause.** Each ground for holding back asked whether *every* signer had that fault, so two signers with different faults passed all.

**Fix.** `dropDiscredited` first drops the signers that are ruled stolen, signed a forgery or are removed, and every other
question is asked of the rest. To accuse another key, one signer must both have the manage role and not be in question: that pair
of grounds had the same mistake.

**Test.** `TestWeakSignersDoNotAddUpToAGoodOne`.

**Cost.** A file signed only by removed keys no longer holds back another, and gives it a caution. A locked-out owner loses nothing
by that, since a thief's harmful file [waits anyway](suspect-q65-false-dispute-is-taken.md).
