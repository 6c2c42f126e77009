# A certified exception got the next recovery refused

**Found by** a model acting as tester of the fixes to rulings and audits. One of those fixes caused it, and no release has it.

**How it showed.** An exception that 0.12.0 had certified without its pages had the next recovery refused. Adding them restored nothing.

**Cause.** The earlier quarantine was not consulted.

**Fix.** Nothing in it is asked for.

**Test.** `TestNoPagesAreAskedForAChangeThatARecoveryHasSetAside`, seen failing.
