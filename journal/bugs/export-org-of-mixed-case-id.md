# The export lost an org whose case differed from its row's id

**Found by** a model acting as tester of the fixes to import and export.

**How it showed.** A row's id was `Gamma1`, and its objects had `org: GAMMA1`. An untouched assignment's org became a remark, and a new handle was not followed.

**Cause.** [The earlier fix](export-keeps-the-old-handle.md) guessed whom an org meant by hashing three spellings of it.

**Fix.** The export reads the imported names from the manifest in the log, and guesses nothing.

**Test.** `TestAnOrgInAnotherCaseStillNamesItsHolder` in `internal/exporter`.
