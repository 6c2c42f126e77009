# Differences left a forged handle on the holder's holdings

**Found by** a model acting as tester of the operator's tools, as a lead. The fixer, also a model, reproduced it in a Go test.

**How it showed.** A downstream copy took holdings while a forged change had renamed their holder. After the recovery, `export --since` restored the holder, and its holdings kept the forged handle.

**Cause.** An undone change of fields touched only the holder. The two legitimate states had the same handle, so comparing them showed nothing.

**Fix.** An undone change of the handle touches all that the holder has now.

**Test.** `TestDifferencesRestoreTheHoldingsUnderAForgedHandle`.
