# A full majority keeps erased data on a file system that copies on write

**Found** by a model acting as tester of the fixes to replicas, on btrfs. 0.13.0 has it on any file system.

**Cause.** [Blanking in place](second-two-full-replicas-keep-erased-data.md) needs room there. The log is deleted only while a peer is current.

**Open** (`TestKnownIssueAFullMajorityThatCopiesOnWriteKeepsErasedData`). No fix was tried. Cutting the log at that block [loses saved rounds](wal-blanking-on-btrfs-loses-a-saved-change.md). Deleting a log whose rounds are all in the archive might do, and so might a file without copying (`chattr +C`).
