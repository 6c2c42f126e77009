# `--past-alarms` missed a second false state (partly open)

**Found by** a model acting as tester of the stated limits.

**How it showed.** After a false seal, an intruder sealed yet another state, with no change between. The monitor said nothing.

**Cause.** It took a run of false seals for one alarm.

**Fix.** Two neighbouring seals that differ are a new alarm, also if the monitor was down then.

**Test.** `TestASecondFalseStateWithNoChangeBetweenIsANewAlarm`.

**Cost.** While the seals stay false, each of the monitor's audits reads the entries since the alarm again.

**Still open.** If a change lies between the two seals, the root differs in any case. Only the false state tells what it should be, and the log has nothing of that but its root. The monitor now warns of this as it starts. `TestKnownIssueAChangeHidesASecondFalseStateFromPastAlarms` shows it.

## Why no fix exists

Take a false root, a valid change, and a second root. In one history the second is that of the false state after the change, and in the other the intruder has altered more. `--past-alarms` must pass the first and stop at the second.
Both are hashes of states that only the intruder's replicas hold, so nothing that the witnesses and mirrors have tells them apart. To stop at both is what the monitor does without the flag.

A second model notes that this needs the intruder to withhold the first false state, which it always can. A monitor that was given that state could apply the change and compare. That was not built.
