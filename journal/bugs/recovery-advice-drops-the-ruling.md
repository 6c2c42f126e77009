# The way on from a wrong root led to a recovery without its ruling

**Found by** a model acting as second tester of the fixes to recovery.

**How it showed.** The operator had resumed without `--ruling`, and was told to move the draft away and "run this again". Keys at hand then opened an epoch in which the voided change stood.

**Cause.** Options that are left out come from the draft, and [the new advice](recovery-keys-at-hand-sign-a-wrong-draft.md) overlooked that.

**Fix.** The advice names the options that must be given again. A run with no draft still takes no ruling from its directory, so the older advice to delete a damaged draft has the same bug, which is open.

**Test.** `TestKeysAtHandAddNothingToAWrongDraftThatATrusteeHasSigned` checks the advice, and was seen failing.

**Cost.** None.
