# A command that waited in `open` or `flock` could not be stopped

**Found by** a model acting as tester of disk faults.

**How it showed.** `lookup --save PIPE` still ran 15 s after two SIGINTs and a SIGTERM.

**Cause.** Every signal was caught, and only cancelled a context that those calls do not heed.

**Fix.** A second signal kills, if it comes half a second after the first: `timeout` sends each twice. The memory's lock and `lookup --save` heed the first.
No timer forces an exit, since a node may need long to stop cleanly.

**Test.** `TestSecondSignalEndsACommandThatHeedsNoContext`.
