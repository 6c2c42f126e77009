# A leader whose key file hung stopped all writes at a rotation of the log key

**Found by** a model acting as tester of the fixes to nodes.

**How it showed.** The epoch was fenced, and each run of `upkeep` then timed out. The same replica went on leading.

**Cause.** The leader read the new key's file in its own loop, with no time limit. And the leader of a fenced epoch never resigned, even if it alone lacked the new key.

**Fix.** A replica waits 2 s for its key files. The read goes on, one for each key, so a mount that is only slow still gives its key. A leader that cannot get the new key resigns. If the read hung, the request goes on to the next leader. If the key is missing, the operator is told so, and the next run finds another leader. The rotation that had failed took 3.5 s.

**Not covered.** The operator's report at that replica lists its keys afresh, and still waits for the mount. That was fixed in 94e716ce: `TestAHungKeyFileDoesNotHangTheReport`.

**Test.** `TestALeadersKeyFileThatHangsDoesNotStopARotation`.
