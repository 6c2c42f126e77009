# An import silently gave the pool a block that the dump allocated

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A row was `available`, and the dump had that very range as allocated to a holder. The import had no finding, and the export named that holder.

**Cause.** The check for two holders skipped the pool's rows, and an object with a row's range became its record before the check for orphans. The export copied a free row's `org`.

**Fix.** Any such object is an orphan finding. It stops the import until `--accept-loss other-holder` if its `org` is a row's id, or if it is a delegation to the organisation
that is paired with one. The manifest is the same as before. The export leaves out a free row's `org` if that is a holder's name.

**Test.** `TestAnObjectWithAFreeRowsRangeIsAFinding` in `internal/importer`, and `TestThePoolsNumbersAreNotExportedAsAHolders` in `internal/exporter`.
