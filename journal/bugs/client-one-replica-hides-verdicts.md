# One replica kept a recovery's verdicts from `watch` and `history`

**Found by** a model acting as tester of the client.

**How it showed.** A replica that left out `quarantine`, or answered with another entry, hid revisions and root causes.

**Cause.** The first page that verified was taken, and the entry that leads to a cause was not proven.

**Fix.** A page with an unknown standing is that replica's failure, and is returned only if all fail. A watch goes on owing it. The entry is proven. Where no replica has the verdicts and one is down, a page takes 2.5 s.

**Test.** `TestOneReplicaHidesNeitherAVerdictNorItsCause`, `TestARunningWatchAsksAgainForVerdictsThatWereNotShown`.

The change to how clients ask replicas (5e0f2f2) dropped the proof of a cause's entry by accident. The test caught that, and the check is back.
