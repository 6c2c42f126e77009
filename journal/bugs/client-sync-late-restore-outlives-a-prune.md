# A late step that restored a record undid a later prune

**Found by** a model acting as tester of the fixes to `record sync`.

**How it showed.** A sync of a record's whole range ended with status 3. The corrected file listed only what was left, and `--prune` exited 0. The late step then made the record whole.

**Cause.** The later run compared only the fields of a noted creation with its row, and not the numbers.

**Fix.** No step restores a record any more: see [client-sync-restore-wipes-a-saved-edit](client-sync-restore-wipes-a-saved-edit.md).

**Test.** `TestLateStepDoesNotRegrowAPrunedRemainder`.
