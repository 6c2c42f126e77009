# A replica panicked just after its disk was well again

**Found by** a model acting as tester of the core.

**How it showed.** After 9 s of read errors, a follower stopped with a slice out of range in `logstore.(*Log).extend`.

**Cause.** A log that fails to reload has size 0 until [a retry](replica-log-closed-after-full-disk.md) loads it. A catch-up began from entry 0, and the retry moved the log's end under it.

**Fix.** A catch-up refuses an unloaded log, and the retry waits for a catch-up that is under way.

**Test.** `TestCatchUpNeverTakesAnUnloadedLogForAnEmptyOne`.
