# A founding seed that was cut short was accepted, and the whole one was then ignored

**Found by** a model acting as tester of disks.

**How it showed.** Replicas started from a seed whose tail lacked its last bytes never served, even after the seed was copied again.

**Cause.** A seed with no checkpoint was not checked, and a founding's never has one. Its record then marked the directory as seeded.

**Fix.** Such a seed must end in the seal of its record's state. A recovery's must also continue the record's head with exactly the record's entries.
A directory that never had a checkpoint, and whose log is shorter than a sound seed of its epoch, takes the seed again. That repairs what 0.4.0 left.

**Test.** `TestASeedThatWasCutShortIsRefused`, `TestANodeThatStartedFromHalfASeedTakesTheWholeOne`.
