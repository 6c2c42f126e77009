# A running `watch` judges what follows a recovery with keys that it undid

**Found by** a model acting as tester of the fixes to `watch`.

**Promise.** M30. Medium. 0.6.0 has it too.

**How it showed.** The watch had read a thief's changes to contacts. It then read the recovery that undid them, and later entries, in one turn. A sale by the thief's key was not flagged, and the holder's own was.

**Cause.** Changes to contacts since the start were undone only with the revisions, after the turn's events had been judged.

**Fix.** `lookAtUndone` asks for their verdicts too, before any event after the recovery is judged. Until it has them, the holder's transfers are flagged, and so are changes by keys that the registry did not list at the start.

**Test.** `TestARunningWatchJudgesWhatFollowsARecoveryWithTheKeysThatItLeft`.
