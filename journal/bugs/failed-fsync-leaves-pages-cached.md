# After a failed fsync, a restart could read unwritten pages as stored

**Found by** a model that read the storage code while listing the known bugs.

**How it showed.** It was not reproduced, since that takes a block device that fails its writes.

**Cause.** Linux may keep the pages cached and clean after their write has failed. The next process would read them, and its own
fsync would succeed.

**Fix.** Before a process exits for a failed fsync, it has the kernel drop that file's cached pages. A kill between the two steps
escapes this.

**Test.** None shows the fault. `TestFailedFsyncIsNeverSurvived` runs the code.
