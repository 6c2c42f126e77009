# From fingerprints alone, `watch` counted a key that one manager added under a false threshold

**Found by** a model that compared the tests of 0.7.0 with those that replaced them.

**How it showed.** A holder needed two keys for a sale. An intruder lowered its managers' threshold in the state alone, added a key with one stolen key, and sold with both.
A watch that resumed from a position of 0.6.0 marked the two changes `confirm`, and not `foreign`. Release 0.7.0 had flagged the sale.

**Cause.** Such a position does not have the managers' threshold, and the watch took both thresholds from the registry's list.

**Fix.** The transfer threshold is read from the fingerprints, and the managers' is taken to be at least as high, until `--relist`. So fewer keys than a sale needs cannot add one that counts.
A managers' threshold above that is still the registry's word. To ask for every key would have accused each holder whose managers may act alone.

**Test.** `TestASaleByAKeyThatWasAddedUnderAFalseThresholdIsFlagged` and `TestFingerprintsOutweighTwoFalseThresholds`.
