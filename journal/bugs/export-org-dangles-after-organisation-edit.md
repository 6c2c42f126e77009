# Objects named an organisation that the export no longer had

**Found by** a model acting as tester of the fixes to import and export.

**How it showed.** A holder edited its `organisation` field. It was exported under its id, and its objects kept the imported key.

**Cause.** The imported key was read from the state, where the edit had replaced it.

**Fix.** That of [export-org-of-mixed-case-id](export-org-of-mixed-case-id.md).

**Test.** `TestAnOrgFollowsAHolderThatEditsItsOrganisation` in `internal/exporter`.
