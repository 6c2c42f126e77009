# Sparse allocations grew the pool's record until its members' lookups failed

**Found by** a model that attacked recent fixes. Release 0.4.0 has it too.

**How it showed.** Each allocation from the middle of a piece of the pool's record added a copy of its fields. At 8 MiB, `lookup` and `record create` failed for every holder under it.

**Cause.** Transfers were exempt from the limit on a whole record, and a proof shows a record whole.

**Fix.** The leader refuses a transfer that cuts a piece in two, once the record would pass 128 KiB and the holding records over that number 1 MiB. The refusal gives the one
command that removes the piece, after which allocations there leave nothing in the record. The sum is limited, or each new record for the remainder would get the same room again.
Orders pass. With 300 bytes of fields, the limit comes after about 3,000 sparse allocations.

Two cures were rejected. Storing equal pieces once still grows with each cut, and no released client could read it. Dropping a record that has too many pieces loses what its holder wrote.

**Test.** `TestSparseAllocationsCannotGrowRecordsWithoutBound` in `rules`.

**Still open** (`suspect-q102-sparse-allocations-are-refused`). Giving an imported `available` row no record was considered, and not tried. The record holds the row's country, date and tail, which an export must write back, and registries that are founded already have it.
