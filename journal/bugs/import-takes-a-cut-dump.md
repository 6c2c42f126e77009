# Another producer's dump that was cut between two objects was imported with no sign

**Found by** a model that read the manual. Release 0.14.0 has it.

**How it showed.** The objects after the cut were missing for good. Only held rows without objects showed it, so a cut among assignments or routes did not.

**Cause.** RPSL has no count and no end mark.

**Fix.** A dump of over 100 objects needs an end mark, or `--accept-loss unmarked-end`. [Why that bound](../import-losses.md#a-cut-dump).

**Test.** `TestNothingIsLostUnlessThatLossIsNamed`.
