# `rule`, run again, ruled another holder's key stolen

**Found by** a model acting as tester of 0.14.0.

**How it showed.** A handle had passed from one holder to another. `rule --stolen key:holder:HANDLE@N` also voided both renames. The same command then ruled the first holder's key stolen too, with status 0.

**Cause.** A handle was looked up under the ruling so far. [The last fix](vault-rule-run-again-rules-the-honest-key-stolen.md) covered changed keys, and not changed handles.

**Fix.** `rule` and `explain --rule` take a key only by its digits. That fix is deleted, with its two tests of handles in rulings.

**Test.** `TestNoHandleNamesAKeyInARuling`, seen failing. It stands in for the tester's script, whose first command is now refused.
