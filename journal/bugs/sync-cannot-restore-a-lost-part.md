# A sync could never make a record whole that had lost a part

**Found by** a model fixing other bugs of `record sync`.

**How it showed.** After `record delete --at`, a row with the record's whole range was refused at every run: "a new record covers all of its name".

**Cause.** The plan created the record at the gap alone. The leader takes a creation at part of a name only where some of the record exists.

**Fix.** The creation covers the gap and a piece beside it, and repeats that piece's fields. Creating the whole record would have wiped the fields that have no column in its other pieces.
It is now created whole where the pieces agree: see [client-sync-stuck-on-a-split-record](client-sync-stuck-on-a-split-record.md).

**Test.** `TestSyncRestoresARecordThatLostAPart`.
