# An edit of part of a holding cut its row in the statistics

**Found by** a model that used the product as an outside user would, while checking the fix for [the registry's facts](../registry-facts.md).

**How it showed.** After `record edit --holding --at` of a `descr`, the delegated file had two allocations of 32,768 addresses in place of one of 65,536.

**Cause.** A row was a piece of a record, and the holder decides how its records are divided.

**Fix.** Abutting rows with the same columns are joined if they meet within one imported row or one transfer.

**Test.** `TestAHolderAloneChangesNoRow`.
