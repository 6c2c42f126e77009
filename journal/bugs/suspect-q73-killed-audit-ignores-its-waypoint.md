# An audit that was killed after a waypoint started from entry 0 again

**Found by** a model acting as tester of the project's known suspicions.

**How it showed.** The first audit of 2.1 million entries was killed once it had written a waypoint. The next replayed the whole log.

**Cause.** A waypoint stood in for progress that was damaged, but not for progress that was absent.

**Fix.** It stands in for both.

**Test.** `TestAnAuditThatWasKilledAfterAWaypointGoesOnFromIt`, seen failing.

**Cost.** None.
