# A copy that 0.6.0 had signed turned `keeps` off

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** Release 0.6.0's `change sign` writes a draft back without the note. With that copy named first, `change submit` wiped a field, though the drafter's file was given too.

**Cause.** `Merge` took the note from the first file only.

**Fix.** At first the note counted on any copy, and a stripped copy that was submitted alone still went unchecked. Now the check is the default, and only the note `replaces`, or `change submit --replace`, turns it off.
So losing a note costs a refusal, and never a field.

**Test.** `TestADraftKeepsFieldsIfAnyOfItsCopiesSaysSo`, and `slips.txtar` in `internal/e2e/members`.
