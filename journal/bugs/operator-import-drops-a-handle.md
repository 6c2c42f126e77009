# An import dropped an organisation's `handle:` attribute unseen

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The value was in neither lookups nor the export, and there was no finding.

**Cause.** The import writes the holder's id to that field.

**Fix.** A `handle:` that differs from the object's key is a conflict, as other names that the import fills in are.

**Test.** `TestAnOrganisationsHandleIsNotDroppedUnseen` in `internal/importer`.
