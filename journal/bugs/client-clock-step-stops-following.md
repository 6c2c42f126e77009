# After its clock was put back, a running client could not follow a recovery

**Found by** a model acting as tester of the client.

**How it showed.** A service started an hour ahead, and its clock was put right. For an hour it asked only the old replicas.

**Cause.** The times of the next survey, of a shunned replica's return and of the last answers were kept as `UnixNano`, which has no monotonic part.

**Fix.** They are moments on the monotonic clock (`client/clock.go`). The replay's `silentUntil` had the same mistake.

**Test.** `TestPuttingTheClockBackProlongsNoWait`.
