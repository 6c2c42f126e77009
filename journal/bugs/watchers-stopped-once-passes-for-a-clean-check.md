# `watch --once` exited 0 when it was stopped before it had read anything

**Found by** a model acting as tester of the fixes to the watch, the follower and WHOIS.

**How it showed.** The mirrors hung, and the watch got SIGTERM. It exited 0 without a saved sale.

**Cause.** The command took a signal for the normal end, which it is only for a running watch.

**Fix.** With `--once` it prints its position, and fails.

**Test.** `TestAWatchThatIsStoppedShortOfThePresentFails`.

**Cost.** None.
