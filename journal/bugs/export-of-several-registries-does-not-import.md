# After a sale, an export of several registries' rows did not import as it was

**Found by** a model acting as fixer, from a tester's lead that `CommonRegistry` may differ between an export and its import. It was shown in a Go test, on a real archive.

**How it showed.** The founding had rows of two registries. After a sale to a holder of the rarer one, the export could not be imported: "other uses the id 310248, and so does example".
After a sale from a block of IPv6 addresses, the import made an assignment of each `aut-num` that only repeats its row.

**Cause.** A bought row names no registry, and got the commonest. Also, the export counted rows to find that one, while the import counts lines, of which a cut IPv6 row has many.

**Fix.** Such a row gets its holder's registry, and the import also takes the name in the file's header. To count lines in the export [made a new bug](one-sale-renames-the-export.md). Data of one registry is exported as before.

**Test.** `TestAnExportOfSeveralRegistriesRowsImportsAfterASale`.
