# A copy that 0.6.0 had signed turned `keeps` off

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** Release 0.6.0's `change sign` writes a draft back without the note. With that copy named first, `change submit` wiped a field, though the drafter's file was given too.

**Cause.** `Merge` took the note from the first file only.

**Fix.** It counts on any copy.

**Not changed.** A copy from 0.6.0 that is submitted alone is sent unchecked, as that release would send it. It looks just like that release's draft with `--replace`, which must keep working. The guide says to give both files.

**Test.** `TestADraftKeepsFieldsIfAnyOfItsCopiesSaysSo`.
