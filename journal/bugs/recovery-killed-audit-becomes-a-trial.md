# A first audit with a ruling became a mere trial if it was killed and run again

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** It went on from its waypoint, and its findings said `trial`, so it took the older entries on the word of an audit that had never finished.

**Cause.** Since [a waypoint stands in for absent progress](suspect-q73-killed-audit-ignores-its-waypoint.md), its lack of a draft passed for a changed ruling.

**Fix.** No audit that goes on from a waypoint in place of its progress is a trial. A first guess, that the seals went unchecked too, was wrong.

**Test.** `TestAnAuditThatGoesOnFromAWaypointIsNoTrial`, seen failing.

**Cost.** A trial in a directory whose progress is damaged hashes the older entries again.
