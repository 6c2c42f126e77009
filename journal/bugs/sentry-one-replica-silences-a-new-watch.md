# A hostile replica could keep a new watch from starting

**Found by** a model acting as tester of the watch, followers and the monitor. No release has it.

**How it showed.** The replica answered each question for history with an empty page, one entry further down. A first watch, or one from an index, printed no event and no warning, for one request per entry of the log.

**Cause.** The check of a first watch's contacts reads the holder's history, and only each request had a time limit.

**Fix.** Each thousand entries of the history get a minute. After that the watch warns, and reads the log from the mirrors.

**Test.** `TestAHistoryThatNeverEndsLeavesTheWatchToTheLog`, seen failing. The script exits 0.

**Cost.** An honest replica that is that slow also costs a reading of the whole log.
