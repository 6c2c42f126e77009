# A sync brought back a record whose deletion another run had saved

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** Two syncs from one memory overlapped. One pruned a record. The other did not list it, planned while the deletion was on its way, and arrived second.
Both exited 0, and the record was back. `--empty-cells keep` put back a removed field in the same way.

**Cause.** The fix of [client-sync-undone-by-a-late-step](client-sync-undone-by-a-late-step.md) wrote a kept field or record again if a noted step would remove it.
The notes also hold the steps of a run that is still going.

**Fix.** That part of the fix is undone. The old bug is the lesser one: a removal that the holder asked for, and was told might still arrive, arrives after a run that asked for nothing there.
[Equal stamps](../equal-stamps.md) later mended both.

**Test.** `TestSyncDoesNotBringBackWhatAnOverlappingOneRemoved`. `TestLateStepRemovesNothingThatASyncKept` is for the old bug.
