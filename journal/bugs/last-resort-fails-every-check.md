# The last resort that a refusal names is WRONG at every check

**Found by** a model acting as tester of the fixes to lost entries.

**How it shows.** After an unopened upkeep with a lying mirror, and with the upkeep's directory gone, the refusal says: "Only if all are gone, the trustees may put "missing" ... in their ruling". `recover` drafts that. `trustee check` calls it WRONG, and asks for the same lost directories. No flag agrees to it. A control run (the directory is a --source) and release 0.6.0 pass.

**Cause.** `FaultsOf` (internal/audit/check.go) makes `hiddenUnderRecord` a fault with no way to agree, and `refuseHoles` does not say that.

**How bad.** The only record that is possible must be signed against a WRONG, with `trustee sign`. It takes the loss of the upkeep's directory and of the trustees' copies.

**Fix.** A trustee agrees to this loss with `trustee check --give-up SIZE`, which the refusal and the check both name. Without it the check still says WRONG, since it cannot know that the directories are gone. See [why](../giving-up-in-doubt.md).

**Test.** `TestNoRulingIsOfferedAgainstEntriesSavedBeforeAnEpochThatNeverOpened` in `internal/recovery`.
