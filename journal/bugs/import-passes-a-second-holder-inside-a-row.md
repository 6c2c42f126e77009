# An import passed over a second holder inside a row

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A dump gave one AS number of a row, or allocated a part of a block, to another row's holder. The import had no finding.

**Cause.** [The check for two holders](operator-import-passes-two-holders.md) compared only the first object with a row's exact range.

**Fix.** An `aut-num` or a delegation inside a holding stops the import until `--accept-loss other-holder`, if its `org` holds other numbers. A customer's assignment does not.
The manifest is the same as before. The export writes the overruled `org` as a remark.
A tester of the fix got past it with a second `org:` line, and with two blanks in a status. Both count now.

**Test.** `TestADelegationInsideAnotherHoldersRowStopsTheImport` in `internal/importer`, and `TestADelegationThatTheRowOverruledIsNotExportedAsAnothers` in `internal/exporter`.
