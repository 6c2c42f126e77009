# Ditto marks in a CSV file hid a row

**Found by** a model acting as tester of the client.

**How it showed.** Two rows that ended in `"` became one, and `--prune` deleted the second's assignment.

**Cause.** Cells were trimmed before the check for rows inside a cell, which removed the only line end.

**Fix.** The check sees each cell as it is.

**Test.** `TestDittoMarksSwallowNoRow`.
