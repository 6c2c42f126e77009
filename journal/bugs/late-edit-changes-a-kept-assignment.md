# A late edit wiped the fields of an assignment that the next sync had kept

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A sync with a blank row ended with status 3. The next file left the row out, and that run exited 0. The late edit then removed every field.

**Cause.** Edits were kept out only of a row's columns, so that runs of partial files could go side by side.

**Fix.** A run holds a lock beside its note while it waits. The edits of a run that has ended, or was killed, are kept out of everything that the next one keeps.

**Test.** `TestLateEditChangesNoAssignmentThatASyncKept` and `TestASyncKeepsOutNoEditOfARunBesideIt`.
