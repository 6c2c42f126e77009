# `--past-alarms` missed a second false state (partly open)

**Found by** a model acting as tester of the stated limits.

**How it showed.** After a false seal, an intruder sealed yet another state, with no change between. The monitor said nothing.

**Cause.** It took a run of false seals for one alarm.

**Fix.** Two neighbouring seals that differ are a new alarm, also if the monitor was down then.

**Test.** `TestASecondFalseStateWithNoChangeBetweenIsANewAlarm`.

**Cost.** While the seals stay false, each of the monitor's audits reads the entries since the alarm again.

**Still open.** If a change lies between the two seals, the root differs in any case. Only the false state tells what it should be, and the log has nothing of that but its root. The monitor now warns of this as it starts. `TestKnownIssueAChangeHidesASecondFalseState` shows it.
