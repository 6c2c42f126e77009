# A false alarm that the workers of 0.11.0 had raised outlived their fix

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** In the monitor's directory this release checked every seal again, found all true, and exited 4 for a false seal. So did the monitor.

**Cause.** An alarm in `alarms.json` counted until a recovery, whatever a later check found.

**Fix.** A check that has compared every seal marks an alarm at a true one as `disproved`. That takes an epoch that escrows, since elsewhere the alarm may be about another branch.

**Test.** `TestACheckOfTheSealsEndsOnlyTheAlarmsThatItDisproves`, seen failing.

**Cost.** One more key in `alarms.json`.
