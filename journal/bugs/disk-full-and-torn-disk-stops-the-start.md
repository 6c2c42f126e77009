# A node with a torn tail did not start on a full disk

**Found by** a model acting as tester of disks and restores.

**How it showed.** A replica and a mirror exited with `no space left on device`.

**Cause.** Opening the log failed unless it could copy the tail to `*.tail.damaged`.

**Fix.** The log opens up to the damage. The copy and the cut are put off until the next append, which fails while they do. The copy is not skipped, since the frames after a flipped bit may be nowhere else.

**Test.** `TestDamagedTailOnAFullDiskOpensShorter`.

**Cost.** None.
