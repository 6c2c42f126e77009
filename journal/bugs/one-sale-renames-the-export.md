# One member's IPv6 sale renamed the whole export

**Found by** a model acting as tester of the fixes to the clients. No release had it.

**How it showed.** Twelve rows were of one registry, and a /32 of another. After a /48 of that was sold, the header and every `source:` that was not imported named the other.

**Cause.** [A fix](export-of-several-registries-does-not-import.md) made the export count lines, to agree with the import. A cut IPv6 row has up to about a hundred for each sale.

**Fix.** The export counts rows again, as 0.6.0 does. The import takes an `aut-num` for a repeat of its row also if its source is the name in the file's header.

**Not changed.** Where two registries have nearly as many rows, sales can still tip the count, as in 0.6.0.

**Test.** `TestASaleThatMakesManyLinesDoesNotRenameTheExport`, `TestAnExportOfSeveralRegistriesRowsImportsAfterASale`.
