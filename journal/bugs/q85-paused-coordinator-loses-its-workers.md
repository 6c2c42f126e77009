# A coordinator that paused for over 30 s lost its workers for good

**Found by** the model that built the workers, which wrote it down as a limit (row Q85). Releases up to 0.12.0 have it.

**How it showed.** A worker ends a session 30 s after its last heartbeat. After a longer pause the coordinator said "no worker is left", and replayed the whole log alone. The result was right.

**Cause.** It opens a new session on a worker whose last one failed, but it gave up as soon as no session was open, before it had asked.

**Fix.** It gives up only once every worker has failed to open a new session, or has had its four.

**Cost.** If every worker is frozen, the coordinator goes on alone 10 s later.

**Test.** `TestWorkersThatAllLostTheirSessionsGetNewOnes`, seen failing at each of its three moments.

**Left.** The same row has a busy worker that is taken for cut off, which cost 10 to 24 s of 73 [on separate machines](../shuffle.md). `TestAWorkerTooBusyToTakeBatchesCostsOnlyTime` shows that accepted limit. No fix was tried.

## Why no timeout is always right

In one history a worker answers the coordinator, and sends its fellows no byte for a time t, since it is busy. In the other it is cut off from them for good, as in
`TestWorkerCutOffFromItsFellowsOneWayIsSetAside`. Until t, all see the same. A replay that is to finish in the second must do that worker's share again at some time, and then does so in the first for any larger t.
A longer wait only moves that cost to real cuts. The result is right in both.

That does not show that the bug which was measured has no fix. There the busy worker was sending its fellows hundreds of reads, so it was not silent, and only its batches waited.
To admit fewer reads at once, or to send batches first, should end that. Both need separate machines to judge, and are untried.
