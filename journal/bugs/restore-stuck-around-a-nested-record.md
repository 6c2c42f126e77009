# A sync could not restore unlike parts around another record

**Found by** a model acting as tester of the clients and connectors. It came with a fix, and is in no release.

**How it showed.** A record had lost both ends, its parts differed, and another record lay around them. Every run exited 2.

**Cause.** Each part grew by itself, and either alone crossed the other record.

**Fix.** A restoration is one creation of the whole record. If the parts differ in a field with no column, as in the tester's script, it is refused with that field's name before anything is logged for it, since [signing that field is unsafe](restore-signs-a-forged-field.md). With the column it succeeds.

**Test.** `TestSyncRestoresUnlikePartsAroundAnotherRecord`.
