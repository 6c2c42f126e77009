# No alert fired for a monitor or follower that kept dying

**Found** by a model acting as attacker, in the rules of 0.17.0.

**How it showed.** A monitor that dies in each first audit, as for want of memory, is down for 30 s and then reports 0 again. Nothing was being checked, and nobody was paged.

**Cause.** `CadastreMonitorDown` needs a minute. Each failed scrape restarted the hour of `CadastreMonitorNeverCurrent`, and the 0 hid the last check from `CadastreMonitorBehind`. A follower alternated between two rules in the same way.

**Fix.** The monitor's rules look back over restarts. One rule covers a follower that is down or does not serve.

**Test.** The third scene of `TestPrometheusTakesTheAlertRules`, seen failing.
