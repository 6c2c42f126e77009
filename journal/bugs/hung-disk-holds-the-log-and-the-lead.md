# A leader whose log file was on its hung disk never handed over

**Found by** a model acting as tester of the core.

**How it showed.** Standard error went to a file beside the data, and the leader's file system was frozen. Nothing was saved until it thawed, though four replicas were well. The leader's status hung too. Release 0.6.0 did the same.

**Cause.** Each log call wrote to standard error itself, under one lock. The leader logged that it would hand over, and hung there. Heartbeats need no disk, so nobody stood for election. Other lines are logged under the locks that submissions and the status need, so to move that one would not have done.

**Fix.** One goroutine writes a node's log. A call waits up to 100 ms for its line, and not at all while earlier lines are late. A call that finds another line being written does not wait either, so a crash can lose the last few. Replicas, mirrors, witnesses and workers share this, and it covers a pipe that nobody reads.

**Cost.** While the log hangs, lines beyond 1 MiB are dropped, and a later line counts them. A node that stops waits up to 2 s for the rest. One that is killed then loses them.

**Test.** `TestALogOnAHungDiskDoesNotStopItsNode`.
