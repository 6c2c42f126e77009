# A purchase that no registrar approved had no mark

**Found by** a model acting as tester of the fixes to the watch and the follower.

**How it showed.** The seller's watch marked such a transfer, and the buyer's did not.

**Cause.** A purchase was listed as everyday work, and the filter does not know the registrar's keys.

**Fix.** Every transfer is marked `confirm`. That also covers a purchase that is logged again, or that a stolen key signed.

**Test.** `TestAPurchaseThatNoRegistrarApprovedIsToConfirm`. `TestWhateverIsForgedOrIrregularOrAltersWhatIsGuardedIsMarked` now has transfers.

**Cost.** `--exec` runs for honest purchases too.
