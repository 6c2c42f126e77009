# A ruling was refused for changes that an earlier recovery had set aside

**Found by** the model that led the fixes, once the reference model was asked whether [this refusal](incident-edited-theft-drops-a-certified-exception.md) was due. It was in no release.

**How it showed.** An earlier ruling excepted a change from a theft, and the change fell all the same, as a dependent. A later ruling on that key was refused for undoing what "an earlier recovery certified as genuine".

**Cause.** The refusal read `Change.Earlier`, which is filled in only after the audit, when its findings are written for people.

**Fix.** Both ask the certified quarantine, through `Change.IsAsIn`. The other readers of that field work on written findings.

**Cost.** None.

**Test.** `TestGivingUpEntriesFreesNothingThatAnEarlierRecoveryQuarantined`, whose seed 4 was seen failing.

With four times the usual seeds, seed 10 fails in another way, as it does in 0.13.0. A certified verdict skips a range whose end only a lost entry named. The reference model cuts numbers only where an entry that it has does, so it cannot hold that state. The product's state follows the verdict.
