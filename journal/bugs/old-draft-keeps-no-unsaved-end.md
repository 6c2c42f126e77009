# A draft of 0.6.0 never got a copy of its head's end

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** 0.6.0 drafted a head whose end one mirror had. The new release ran, the trustees signed, the mirror was lost, and the record could not complete.

**Cause.** Only drafting made `unsaved/`.

**Fix.** A run that waits for signatures on an earlier release's draft makes it.

**Test.** `TestADraftOfAnEarlierReleaseGetsACopyOfItsHeadsEnd` in `internal/recovery`.
