# No alert fired for a monitor that failed in every first audit

**Found by** a model acting as tester (`ops-no-alert-for-a-monitor-that-keeps-failing`).

**How it showed.** It lived for 22 s and was started again 30 s later. In three hours of that, no shipped rule fired.

**Cause.** Each rule needed it to be down, or up, for longer than that.

**Fix.** `CadastreMonitorRestarts` pages at a third restart in half an hour. `CadastreNodeRestarts` does the like for servers.

**Test.** `TestPrometheusTakesTheAlertRules`.
