# A sync judged crossing by the pieces of a record, and the leader by its runs

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** After `record edit --at`, `--prune` let an unknown creation land that crossed only the pieces. If one crossed the record and no piece, every later `--prune` tried to overtake it, was refused, and exited 2.
Rows were checked against pieces too, so a row that nests was turned down, and one that crosses was sent.

**Cause.** `unwanted` and `checkRows` took each piece for a record.

**Fix.** Both use the runs that stay, and take a record that the plan restores as whole. The steps that overtake a creation follow those that restore.
A random test then showed that a late creation also landed if a row had its range but listed a piece of another record. `--prune` now overtakes that too.

**Test.** `TestLateCreationInsideASplitRecordIsOvertaken`, `TestDoomedCreationAcrossASplitRecordFailsNoSync`, `TestRowIsCheckedAgainstRecordsAndNotTheirParts`, `TestLateCreationDoesNotDoubleAListedPiece`.
