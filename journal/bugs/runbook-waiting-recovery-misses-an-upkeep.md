# A waiting recovery missed an upkeep that dropped a mirror

**Found by** a model acting as tester of the operator's tools in an incident.

**How it showed.** `recover --wait` went on offering the fence of the closed epoch.

**Cause.** It asked for newer records only when following failed, and the dropped mirror kept that from failing.

**Fix.** It asks at each turn, also with `--fence-anyway`.

**Test.** `TestAMirrorThatAnUpkeepDropsDoesNotHideItFromAWaitingRecovery`, seen failing.

**Cost.** One small request to each cosigner every 5 s while it waits.
