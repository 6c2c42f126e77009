# `watch --exec` paged nobody if its output was full or closed

**Found by** a model that followed up [the fix for positions on a full disk](sdk-full-disk-ends-a-paging-watch.md).

**How it showed.** The watch ended at the first event, and again at each restart, before it ran the program.

**Cause.** It printed an event first, and a failure to print ended it. A closed pipe killed it. With `--once`, so did a position that could not be stored.

**Fix.** The program runs first, and what it prints goes through a pipe that takes everything. With `--exec` a failure to print or to store is a warning. `--once` delivers every event, and then fails if its last position is not stored.

**Test.** `TestAWatchThatCanNeitherPrintNorStoreStillPages`.
