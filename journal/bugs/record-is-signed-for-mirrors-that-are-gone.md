# The trustees signed a record that could never open

**Found by** a model, by running release 0.7.0 on a local registry.

**How it shows.** With two mirrors of three gone, `recover` drafted a record that named them, and `trustee check` passed it. Its opening could get no quorum, and the trustees could sign no other for that epoch.

**Cause.** An upkeep called the next epoch's roll, and a recovery did not.

**Fix.** A recovery calls it too, before the fence and before each draft.

**Test.** `TestNoFenceOrRecordIsDraftedForAnEpochWhoseMirrorsCouldNotOpenIt`, `TestFencingAnywayBindsTheTrusteesToNoRecordThatCouldNotOpen`, `TestAnswersThatAddUpOverRunsDraftNoRecordForMirrorsThatAreGone`.
