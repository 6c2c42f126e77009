# A record that had lost a part stopped a sync over a field with no column

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** A record with an `e-mail` field lost a part. A sync of a file without that column exited 1, and the advised `--omit e-mail` failed too.

**Cause.** The step that restores a record repeats its fields, and the checks for personal data and unusable values read the steps.

**Fix.** The checks read what the rows change, so the plan no longer has to be made twice.
Restoring has since been undone, so the run goes on and that row alone is refused: see [client-sync-restore-wipes-a-saved-edit](client-sync-restore-wipes-a-saved-edit.md).

**Test.** `TestRepeatedFieldStopsNoSync`.
