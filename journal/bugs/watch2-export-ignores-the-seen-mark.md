# An export, or a second watch, went back behind a checkpoint that was only marked

**Found by** a model tester of the fixes after release 0.18.0, as `watch2-export-ignores-the-seen-mark`.

**How it showed.** A run with a full disk showed a route removed, and left `seen-1-14`. With only a trailing mirror in reach, the next export gave the route again, and a watch ended well without the change.

**Cause.** Partly a fix: 2fe599ef added the mark for lookups alone, and silenced the warning that the checkpoint was not remembered. Exports and watches took their floor from `Client.Head`.

**Fix.** `Client.Floor` is the later of the head and the mark. An export fails below it, and a watch has not reached the present below it. The warning is back, since programs up to 0.18.0 ignore the mark.

**Test.** `TestAStoppedProcessWithTheMemorysLockHoldsNoEventBack` and `TestAnExportNeverGoesBehindAMarkedCheckpoint`.
