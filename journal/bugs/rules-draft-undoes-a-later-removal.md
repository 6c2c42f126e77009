# A draft that never saw a removal undid it

**Found by** a model acting as tester of the rules.

**How it showed.** One manager removed a key, or deleted a record. Another manager's older draft then brought it back, where an edit in place of the removal gave a `conflict`.

**Cause.** A tombstone kept neither the index nor the signer of its write, so admission skipped it.

**Fix.** In [version 4](../rules-4.md) the tombstone names its writer, and the conflict check reads it. That takes about 9 bytes more for each tombstone.

The check knows only an object's last write, so a later write by the drafter's own key hid another key's from an older draft. That was reproduced too.
The key's own write now excuses a draft only if it was drafted no later. The cost: of one key's writes to one object, one that is overtaken by a write from a
later head is refused, even if they name different fields.

**Test.** `TestADraftThatNeverSawARemovalDoesNotUndoIt` and `TestASignersOwnLaterWriteHidesNoConflictFromItsOlderDraft` in `rules`.
