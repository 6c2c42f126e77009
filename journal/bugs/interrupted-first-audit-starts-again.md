# A first audit that was interrupted replayed from entry 0

**Found by** [the incident on separate machines](../separate-machines.md), when the operator lost power at entry 50 million. The manual called this a limit.

**Cause.** Waypoints lie in the last quarter of the log, and only trustees made stopovers.

**Fix.** A first audit, or a monitor's, stops over every two minutes. One on workers does not.

**Test.** `TestAFirstAuditThatIsInterruptedGoesOnFromItsStopover`.
