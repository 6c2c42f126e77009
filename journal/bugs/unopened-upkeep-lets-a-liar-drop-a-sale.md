# After an upkeep that never opened, one lying mirror got a saved sale given up

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** An upkeep's head ended in a round that only one mirror had, and its epoch never opened. That mirror hid the tile in which the saved log ended. `recover` offered to give up the tile, and checks passed, though the upkeep's directory had the hashes.

**Cause.** `Evidence.Unlinked` takes the latest record's head as saved. Nor could it help here: no ruling can give up that head.

**Fix.** If a source or a cosigned checkpoint ends among such missing entries, past all that is shown to be saved, no ruling is offered and a check calls the record wrong. Both name the directories that have the hashes. If all are gone, the entries cannot be proven under the record, and the trustees write the ruling themselves and `sign`.

**Test.** `TestNoRulingIsOfferedAgainstEntriesSavedBeforeAnEpochThatNeverOpened` in `internal/recovery`.
