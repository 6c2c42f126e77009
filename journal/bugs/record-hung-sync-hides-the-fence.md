# A replica whose syncs hung heard of a fence, and answered without the warning

**Found by** a model acting as tester, with a record of clients' requests.

**How it showed.** 20 s after a fence, four replicas warned their readers and the fifth did not.

**Cause.** The order was written to the disk before the answers were marked.

**Fix.** It is stored in the background.

**Tests.** `TestFencesWarningWaitsForNoDisk` in `internal/replica`, which fails with the write put back in its old place.

**Cost.** None.
