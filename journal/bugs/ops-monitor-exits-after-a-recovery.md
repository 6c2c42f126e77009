# After a recovery, a short outage of the mirrors still ended the monitor

**Found by** a model acting as tester of the fixes to the monitor and audit.

**How it showed.** The link went down for 3 s as a new monitor fetched the last recovery's verdicts. It exited 2.

**Cause.** That refusal comes as the audit's error, and the monitor knew only two errors as outages.

**Fix.** If some source could not be read, the monitor waits and audits again. It counts as a [partial audit](ops-monitor-outage-becomes-alarm.md), so mirrors cannot blind the monitor by holding the verdicts back.

**Test.** `TestAnOutageWhileEarlierVerdictsAreFetchedDoesNotStopTheMonitor` in `internal/recovery`.
