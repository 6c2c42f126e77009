# A nearly full replica kept erased data in its Raft log

**Found by** a model acting as tester of the fixes to erasures, backups and audits.

**How it showed.** With 250 kB free and a Raft log of 400 kB, a replica stored the erasure, and had the document in `raft/wal` 80 s later.

**Cause.** A disk counted as full only below 64 KiB, but the log needs its own length to be rewritten.

**Fix.** It is also full if the node's last incarnation ended for lack of room. The replica now waits 5 s before it acts, so that peers whose disks filled at the same moment no longer pass for current. That risk was found by reading.

**Test.** `TestErasedDataLeavesARaftLogThatHasNoRoomToBeRewritten`, on a tmpfs, seen failing. The earlier test passed with the eraser never started.

**Cost.** An erasure on a disk that has only just filled comes up to 5 s later.
