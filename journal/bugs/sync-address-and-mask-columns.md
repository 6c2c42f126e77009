# A table with `range` and `mask` columns made assignments of one address

**Found by** a model that used the product as an outside user would, on release 0.7.0.

**How it showed.** The sync exited 0, and with `--prune` it deleted the real assignments.

**Cause.** A bare address is a valid range, and `mask` a valid field.

**Fix.** A bare number stops the run if an unknown column holds a number or an address, whatever that column is called and even if it is omitted. So does one that `--prune` would put in the place of an assignment which starts there. Reading the mask was rejected: 26 may be a length or a count.

**Test.** `TestDoubtfulFileIsRefusedWithItsLine`, `TestSyncSendsOnlyTheDifference`.
