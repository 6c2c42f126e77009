# `record sync --prune` deleted a record, and its replacement was then refused

**Found by** a model that fixed an earlier form of it, and left a failing test.

**How it showed.** At the limit of records around one number, or under a new hold, the customer was left with no record.

**Cause.** Deletions went first, and the plan tried to foresee each of the leader's grounds.

**Fix.** A row that overlaps a deletion is sent before it. The deletion follows if the row is saved, or if the leader says only that it does not nest yet, which it checks after holds and limits. That row is then sent again. A record that is cut down takes the new rows into account.

**Test.** `TestPruningSparesWhatACrowdedRowWasToReplace`, `TestPruningLeavesARecordWheneverAHoldBegins` and `TestANewRowDoesNotKeepARecordFromBeingCutDown`.

**Cost.** Those rows take a round for each thousand. Old and new records are both there for a moment. A row that needs the bytes of the record which it replaces, at the limit on a proof, is refused until that is deleted. A refusal has no code on the wire, so `rules.SaysOverlaps` reads its words; other words spare the record.

A row that partly overlaps its record was [fixed later](sync-parts-a-deletion-from-a-crossing-row.md).
