# The monitor exited seconds into an outage of the mirrors

**Found by** a model acting as tester of the incident tools.

**How it showed.** The mirrors were killed just after a saved change. The monitor exited with `withheld` 4 s later.

**Cause.** Silent mirrors excused missing entries only if the witnesses were silent too. The monitor's audits already waited.

**Fix.** It warns and waits while enough mirrors are down to hide a saved round, and checks that round when they return. Mirrors that answer without the entries, or that hang while the witnesses answer, still raise the alarm.

**Test.** `TestAnOutageOfTheMirrorsJustAfterARoundRaisesNoAlarm`. The `withheld` case of `TestTheMonitorRaisesTheAlarm` had all mirrors down, and now has them answer without the round.

**Cost.** A forgery that is saved as the mirrors go down gets only warnings until they are back.
