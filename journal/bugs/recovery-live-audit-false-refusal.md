# An audit of a healthy registry was refused

**Found by** a model acting as tester of recovery.

**How it showed.** With distant mirrors a third of the audits exited 2 and offered to give up a round that was saved a moment
later. One start of the monitor in ten ended at once.

**Cause.** The audit opened its sources twice, with no pause, against answers about a round in flight.

**Fix.** With no fence, it opens them again for 3 s before it refuses. A true refusal takes that much longer.

**Test.** `TestALiveAuditWaitsForARoundInFlight`.
