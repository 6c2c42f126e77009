# A process in a systemd unit, or under version 1 of control groups, does not see its memory limit

**Found by** a model reading `internal/memory`. Releases up to 0.9.0 have it.

**Promise.** A machine with less memory is slower, and the process is not killed.

**Cause.** Only `/sys/fs/cgroup/memory.max` was read. That is the process's own group in a container under version 2, and nowhere else. So a large replay sized itself by the whole machine. No kill was reproduced.

**Fix.** `memlimit.FromCgroup`, of the module automemlimit, follows `/proc/self/cgroup` in either version.

**Test.** None of ours: it would need a control group of its own.
