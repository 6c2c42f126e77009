# A sync could never make a record whole that had lost a part

**Found by** a model fixing other bugs of `record sync`.

**How it showed.** After `record delete --at`, a row with the record's whole range was refused at every run: "a new record covers all of its name".

**Cause.** The plan created the record at the gap alone. The leader takes a creation at part of a name only where some of the record exists.

**Fix.** The first made the creation cover the gap and a piece beside it, or the whole record, and repeat the fields that it had read.
That could wipe a saved edit, so it was undone: see [client-sync-restore-wipes-a-saved-edit](client-sync-restore-wipes-a-saved-edit.md). The second sends a marker, reads again, and creates under the lowest stamp of its head: see [equal stamps](../equal-stamps.md).
It no longer repeats what it read: see [restore-signs-a-forged-field](restore-signs-a-forged-field.md).

**Test.** `TestSyncRestoresALostPart`.
