# Junk tails took unbounded memory when a source was opened

**Found by** a model acting as tester of the replay.

**How it showed.** Four sparse tail files, far beyond the head, took 4.1 GiB with `GOMEMLIMIT=1GiB`.

**Cause.** A copy read every tail into memory, and kept it.

**Fix.** A copy keeps each tail open with the offsets of its frames, and reads entries under the reader's limit. It opens at most
128 tails and scans at most 16 GiB, the one after the tree file first, and is unread past that. The same audit takes 91 MiB. Each
tail costs a file descriptor until the copy is collected.

**Test.** `TestJunkTailsTakeNoMemoryForTheirBytes`, `TestTailsPastTheLimitsAreUnreadAndSpareTheTrueOne`,
`TestACopyOutlivesTheTailThatItOpened`.
