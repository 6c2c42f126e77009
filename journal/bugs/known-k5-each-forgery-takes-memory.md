# Each distinct forgery took memory in a recovery

**Found by** a model reviewing the replay, by reading. A model fixing known issues reproduced it in a Go test.

**How it showed.** Each forged contact, enrolment, transfer or record kept up to about 300 bytes. 30 million took about 9 GiB.

**Cause.** The judge kept its claims in Go maps and trees. Any claim may explain a later change, so none can be dropped.
`verdict.Doubts` kept the same forgeries a second time.

**Fix.** Both use `spill.Map` and `spill.Array`, which keep 16 MiB of pages each and the rest in an unnamed file. The trees of claims on numbers
are nodes in such an array. A map's hash has a secret seed, so an intruder cannot choose collisions. A page that the disk refuses stays in memory,
which costs room and no wrong verdict. No verdict changes.

The cost is a read and a write of one page for each claim that misses the cache: some microseconds while the system has the file in memory, and a seek if not.

**Test.** `TestMoreForgeriesTakeNoMoreMemoryAndStillExplain` compares 225,000 forgeries of each kind with 450,000. `TestAMapAgreesWithGosOwnEvenWithoutADisk`.
