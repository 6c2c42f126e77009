# A replica whose log key's file hung won an election, and then stopped all writes

**Found by** a model acting as tester of the core.

**How it showed.** Opening `--log-key` hung at one follower, as on a stalled mount. Once it was elected, every change was refused, and no status showed a problem. Release 0.6.0 did the same.

**Cause.** Each leadership read the key's file again, before any of its timers ran. Heartbeats went on, so nobody stood for election.

**Fix.** A replica keeps the log key that it last found. It reads the files as it starts and when an epoch has another key, so an election reads none.

**Cost.** Removing the file no longer takes the key from a running replica. A rotation still reads the new key's file, which [needed its own fix](hung-key-file-stops-a-rotation.md).

**Test.** `TestAKeyFileThatHangsDoesNotStopANewLeader`.
