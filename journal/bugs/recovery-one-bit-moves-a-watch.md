# One flipped bit moved a watch past a theft

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** In the file `positions`, entry 10 became 14. The next `watch --state` never showed a key that was added in between, and exited 0.

**Cause.** The file had no checksum.

**Fix.** It has one, and a file whose checksum is wrong is refused by name. One without any is read as before.

**Test.** `TestNoFlippedBitMovesAWatchsStoredPosition`, seen failing.

**Cost.** Earlier releases refuse the new key `checksum`. A position is changed with `--from`, and no longer by editing the file.
