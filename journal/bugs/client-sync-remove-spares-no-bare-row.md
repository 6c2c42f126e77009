# A late deletion removes a row with no values, even under `--empty-cells remove`

**Found by** a model acting as tester of the last fixes.

**How it showed.** A `record sync --prune` ended with status 3. The next file listed the row again, with an empty cell, and that run exited 0. The late deletion then landed. Release 0.4.0 has it too.

**Cause.** `overtake` writes the differences between what was sent and what is wanted. A deletion sends no fields, so an empty cell is no difference.

**Fix.** An edit that changes nothing outranks the deletion: see [equal stamps](../equal-stamps.md).

**Test.** `TestLateDeletionSparesARowWithNoValues`.
