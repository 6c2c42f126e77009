# Blanking a Raft log in place lost a saved change

**Found** by a model acting as tester of the fixes to replicas, on the real programs. No release has it.

**How it showed.** Both followers filled up on btrfs just after an erasure, and the leader lost its disk. With no mirrors, a saved round was gone.

**Cause.** The [overwrite](second-two-full-replicas-keep-erased-data.md) ran out of room in mid-block, which ended both logs there. A power cut does the same on any file system, and left the erased data in the file too.

**A first fix** wrote the old block over itself beforehand, where a short write does no harm. That passed on btrfs, but does nothing for a power cut, and ZFS was not tried.

**Fix.** No log is overwritten in place. Late erasure is the lesser harm, so that bug is open again.
