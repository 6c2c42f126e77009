# A check fetched the untried changes one tile at a time, with writes stopped

**Found by** checking a record that gives up entries, with no room for the log. Release 0.17.0 has it.

**How it showed.** The check stood at `looking for forgeries that the ruling makes valid`, with no progress shown. Interrupted, it said that a source had changed.

**Cause.** After a hole, or a second replay that is given up, the entries are read again to list the untried changes. That used the reader for single entries,
which fetches 256 at a time, and waits for each reply. After a hole it stops at 262,144 changes, which is over 1,000 round trips. Otherwise it may read all from the ruling's start.

**Fix.** It reads whole chunks, and reports an interruption as one. Through a slow proxy on loopback, a check of 1.4 million entries had not ended after 60 s, and now takes 9.
That was one run of each, on a busy machine, and the proxy damaged two chunks only in the first. The chunks still come one after another.

**Test.** `TestEntriesInTurnTakeOneReadForEachChunk`.
