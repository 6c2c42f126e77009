# A leader whose archive was slow, and whose Raft log was quick, kept the lead

**Found by** a model, which left no script.

**How it showed.** Seen once, with delays in `pwrite` and `openat`.

**Cause.** Only writes to the Raft log were timed. Otherwise one command had to take 2 s.

**Fix.** Storing a round of under 1 MiB is timed too, and the worse times decide on a hand-over. They do not stop a replica from succeeding a leader that is cut off, since only a new round would refresh them.

**Test.** `TestLeaderWhoseArchiveIsSlowHandsOver`, which holds the timer open and slows no real disk.
