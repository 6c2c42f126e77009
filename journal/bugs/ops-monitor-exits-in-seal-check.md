# The monitor exited if the mirrors were out of reach while it checked seals

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The link was down for 5 s just after a replay. The monitor exited 1 with "no copy holds entry 0".

**Cause.** The check of seals reads the log again, and the monitor returned any error of an audit.

**Fix.** That error has a type. The monitor waits and audits again, as it does if a source changed during the replay. Both count as [partial audits](ops-monitor-outage-becomes-alarm.md), so mirrors cannot keep a false seal unchecked for ever.

**Test.** `TestAnOutageDuringTheCheckOfSealsDoesNotStopTheMonitor` in `internal/recovery`.
