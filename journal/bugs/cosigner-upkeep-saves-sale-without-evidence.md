# An upkeep let a change be saved whose evidence no mirror had

**Found by** a model acting as tester of the cosigners.

**How it showed.** The mirrors refused a witnessed round for lack of its documents. After an upkeep they cosigned it without
them.

**Cause.** Every record's head counted as fully cosigned, though an upkeep's needs only the witnesses' answers.

**Fix.** Only a recovery's head counts so. After an upkeep, a mirror goes by fully cosigned checkpoints, and takes those of
the epochs before it. Erasures go by the same size.

**Test.** `TestUpkeepSparesOnlyTheDocumentsOfSavedEntries`, `TestUpkeepsHeadIsNotTakenForSaved`.
