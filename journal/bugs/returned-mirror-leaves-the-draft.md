# A draft that dropped a saved sale was signed though its mirror was back

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** An unsigned draft gave up the tile that a lying mirror hid. The honest mirror returned with the sale, and keys at hand signed the old draft. `trustee check` called it wrong.

**Cause.** `HeldAgain` had its own tests of what a draft gives up, and lacked one that the check had.

**Fix.** Both call [`forsaken`](offered-ruling-still-drops-a-saved-sale.md).

**Test.** `TestADraftThatGivesUpSavedEntriesIsDroppedOnceTheirMirrorIsBack` in `internal/recovery`.
