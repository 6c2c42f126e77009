# The export named a holder for numbers that the pool holds

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** A dump allocated a /24 within an `available` row. `lookup` said the pool, and the RPSL export had the holder as `org`. Release 0.4.0 has it too.

**Cause.** [The earlier fix](client-import-frees-an-allocated-block.md) covered only a row's own record, and only the name of a holder's organisation.

**Fix.** No object in the pool's numbers is exported with an `org` that is a holder's organisation or id, be it a row, an assignment or a duplicate.
The import is as it was: it reports the object as an orphan, and keeps all of it.

**Test.** `TestNoObjectInThePoolIsExportedAsAHolders` in `internal/exporter`.
