# A sync judged crossing by the pieces of a record, and the leader by its runs

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** After `record edit --at`, `--prune` let an unknown creation land that crossed only the pieces. If one crossed the record and no piece, every later `--prune` tried to overtake it, was refused, and exited 2.
Rows were checked against pieces too, so a row that nests was turned down, and one that crosses was sent.

**Cause.** `unwanted` and `checkRows` took each piece for a record.

**Fix.** Both use the runs that stay, and take a record that a row names as whole.

A random test showed that a late creation also lands if a row has its range but lists a piece of another record. The first way of overtaking that could delete a listed record, and was undone:
see [client-sync-restore-wipes-a-saved-edit](client-sync-restore-wipes-a-saved-edit.md). The second creates the record under the late step's own stamp, and deletes it only if that was saved: see [equal stamps](../equal-stamps.md).

**Test.** `TestLateCreationInsideASplitRecordIsOvertaken`, `TestDoomedCreationAcrossASplitRecordFailsNoSync`, `TestRowIsCheckedAgainstRecordsAndNotTheirParts`, `TestLateCreationDoesNotDoubleAListedPiece`.
