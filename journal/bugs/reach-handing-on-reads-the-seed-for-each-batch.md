# Handing on documents read the whole seed again for every 16 MiB

**Found by** a model acting as tester of the change on [reach](../reach-of-new-nodes.md).

**How it showed.** For 458 MiB that only an old replica served, `recover` read 18,083 MiB. That grows with the square of the size.

**Cause.** Each batch opened the seed's packs, and took their sums anew.

**Fix.** Both happen once in a pass. The same run now reads 2,290 MiB.

**Test.** `TestASeedIsOpenedAndSummedOnceForAllItsLateDocuments`, which came after the fix. The bytes were measured once on each side, on the real programs.

**Cost.** None.
