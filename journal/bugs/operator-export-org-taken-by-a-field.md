# One member's field made the RPSL export show it as another's organisation

**Found by** a model acting as tester of the operator's tools.

**How it showed.** An editor set `organisation` to a name that another holder's imported objects had as `org:`. The export then led from those numbers to the editor's object.

**Cause.** The field was taken for the holder's label whoever wrote it, and an imported `org:` was written whatever it had come to stand for.

**Fix.** Only the imported value is a label. An imported `org:` that names another holder, as after a change of handle, is replaced with the true holder's label.

**Test.** `TestNoFieldOrHandleMakesAHolderTheOrganisationOfAnothersNumbers` in `internal/exporter`.
