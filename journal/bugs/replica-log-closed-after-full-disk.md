# A repair that met a full disk closed the log for good

**Found by** a model acting as tester of the replicas.

**How it showed.** A read met a flipped bit while the disk was full. The log had size 0 from then on, and `/healthz` gave 200.

**Cause.** `Log.replace` reloaded the files even after a write that had changed none. Loading a damaged tail needs room for a copy, so that failed
too, and nothing opened the log again.

**Fix.** A failed write that changed no file leaves the log open. A reload that fails is tried again each second, and meanwhile the replica answers
reads and `/healthz` with 503. The copy stays a condition of cutting a tail, since it may hold the only copy of later entries.

**Test.** `TestRepairThatMeetsAFullDiskLeavesTheLogOpen` and `TestLogThatFailsToLoadAgainIsLoadedOnceItCanBe` in `internal/archive/logstore`.
