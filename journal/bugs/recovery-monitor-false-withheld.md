# The monitor raised `withheld` on a healthy registry

**Found by** a model acting as tester of the recovery.

**How it showed.** With mirrors 250 ms away and a steady load, it exited 4.

**Cause.** Each turn asked for the newest tree, which was again on its way, and the misses were added up.

**Fix.** The first tree that fails is asked for until it comes. Only a search that began 3 s after the first one counts. While a quorum of sources grows or is slow, the wait lasts up to 30 s more, and slow ones get longer to answer.

**Test.** `TestMirrorsThatAreAlwaysARoundBehindRaiseNoAlarm`.
