# A monitor that lost its own network raised `withheld`

**Found by** a model acting as tester of the operator's tools.

**How it showed.** It lost witnesses and mirrors alike just after it had heard of a round, and exited 4 three seconds later. Release 0.4.0 waited.

**Cause.** Since [an earlier fix](recovery-monitor-false-withheld.md) it keeps asking for the first tree that failed, and did so even while no witness answered.

**Fix.** The wait starts afresh in each turn in which no quorum of witnesses answers, and as many sources as a quorum of mirrors do not either. Mirrors that are down while the witnesses answer still raise the alarm.

**Test.** `TestAMonitorThatLosesItsWholeNetworkRaisesNoAlarm` in `internal/recovery`.
