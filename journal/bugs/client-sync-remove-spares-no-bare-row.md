# A late deletion removes a row with no values, even under `--empty-cells remove`

**Found by** a model acting as tester of the last fixes.

**How it showed.** A `record sync --prune` ended with status 3. The next file listed the row again, with an empty cell, and that run exited 0. The late deletion then landed. Release 0.4.0 has it too.

**Cause.** `overtake` writes the differences between what was sent and what is wanted. A deletion sends no fields, so an empty cell is no difference.

**Fix.** Open, and not attempted. Three rounds of fixes to the planner had each brought a worse bug.

**Test.** The script of this name in `internal/e2e/known`, which is expected to fail.
