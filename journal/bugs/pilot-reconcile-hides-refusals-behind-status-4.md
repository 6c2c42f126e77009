# An alarm hid the refusals of a reconciliation

**Found by** a model acting as tester, as `pilot-reconcile-hides-refusals-behind-status-4`.

**How it showed.** While one member differed from the dump, every run exited 4 with the same error, however much was refused. A run that was interrupted listed unsent changes as `REFUSED … context canceled`.

**Cause.** The alarm was returned first. A change that was never sent has the outcome of a refused one.

**Fix.** Status 2 prevails over 4, and the error names both. A run that is stopped exits 3, and calls nothing refused for that.

**Test.** `TestAnAlarmHidesNoRefusalOfAReconciliation`, `TestAStoppedRunCallsNothingRefused`.
