# A replica with no leader yet said that it was ready for writes

**Found by** a model acting as tester, after a recovery. It was in 0.14.0 to 0.16.0 at least.

**How it showed.** For 2.5 s after a start, `/healthz?writes` said `ok` whether or not there was a leader, and a change might then be refused.

**Cause.** The checkpoint that a replica loads from its disk or its seed counted as one that had just come.

**Fix.** It says `stalled` until it has known a leader. Plain `/healthz` still says only that reads work. See [the design](../first-leader.md#what-health-means).

**Test.** `TestReplicaThatHasYetToMeetALeaderReadsAndSaysThatWritesAreStalled`.
