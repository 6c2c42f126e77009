# A damaged checkpoint made a replica ignore its seed and the mirrors

**Found by** a model acting as tester of disks and restores.

**How it showed.** In an upkeep's epoch, with no peer up, a replica with one flipped bit in `checkpoint` answered 503 for good, and asked for the seed that it had.

**Cause.** Only a replica that had a line took a checkpoint from a seed or a mirror, and it had no line without a checkpoint.

**Fix.** A start with a log, no sound checkpoint and no peer borrows the newest from the seed or a mirror, and loads as usual. A seed also counts among the copies whenever it is longer than the log.

**Test.** `TestDamagedCheckpointIsMadeUpForByTheSeedOrAMirror`.

**Cost.** None.

Having the archive adopt the seed was rejected: that mends nothing if the seed is older than the log.
