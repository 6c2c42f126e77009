# Two stale mirrors that answered first hid the one that had the log

**Found by** a model acting as tester of the core.

**How it showed.** The replicas and one mirror returned on old disks, and a second mirror had been down. The third had everything, 700 ms away. Reads and writes never returned.

**Cause.** `newestAtMirrors` stopped 500 ms after a quorum had answered, though the witnesses had shown that more was saved.

**Fix.** It waits, within its growing limit, until an answer reaches the size that the witnesses prove saved. Always waiting for every mirror would let a frozen one delay each look for a lost round by 20 s.

**Test.** `TestQuorumOfStaleMirrorsDoesNotHideASlowerOne`.
