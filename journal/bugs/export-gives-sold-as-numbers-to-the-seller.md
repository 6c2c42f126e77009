# The RPSL export gave sold AS numbers to their seller

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A row of several AS numbers was imported with an `aut-num` for each, and one was sold with its assignments. The export had two objects for it,
and one named the seller. A number that the seller was left with alone had two as well.

**Cause.** Such an `aut-num` is an assignment, and an assignment's imported `org` was written as it came. Assignments took the place of a row's object only in rows of several numbers.

**Fix.** `internal/exporter/org.go` decides every `org`. On numbers that have changed hands, an imported one becomes a remark unless it names their holder. That goes for addresses too.
An `aut-num` then names its holder, as does one that a holder made. An assignment replaces the row's object unless both records were given the same range.

**Test.** `TestSoldNumbersAreNotExportedAsTheSellers` and `TestAHoldersOwnAutNumNamesItsHolder` in `internal/exporter`.
