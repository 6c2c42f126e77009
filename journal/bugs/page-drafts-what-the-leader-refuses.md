# Half an assignment, or a taken handle, was refused only after everyone had signed

**Found by** a model tester, in Chromium on 0.17.0: row W19 of the page's faults.

**How it showed.** The review had said that the assignment would be kept.

**Cause.** Only admission had those two checks.

**Fix.** They are now `rules.CheckEdge` and `rules.CheckHandle`, which admission and the page both call. The commands do not, since they draft parts of bundles, of which an earlier change may remove the obstacle.

**Test.** `TestWhatTheLeaderWouldRefuseIsRefusedWhileDrafting`.
