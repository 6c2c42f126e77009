# Stopping `watch` while it reads back flags the holder's own key

**Found by** a model acting as tester of the fixes to `watch`.

**Promise.** M30. Low. New with the commit "Have a watch learn the holder's past from the log, and try each sale once".

**How it showed.** SIGTERM came while a watch from a position of 0.6.0 read the whole log. It printed a new key's edit as foreign, and its position passed that.

**Cause.** `Follow` took the end of its context for a log that could not be read.

**Fix.** It prints none of that turn's events, and returns the position from before the turn.

**Test.** `TestAWatchThatIsStoppedWhileItReadsBackFlagsNothing`.
