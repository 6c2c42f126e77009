# The home screen showed a fence that had ended, and none that held

**Found by** a model tester, in Chromium on 0.17.0: row W14 of the page's faults.

**How it showed.** Reloading did not help.

**Cause.** The banners read only the browser's memory, and that screen asks nothing.

**Fix.** The page asks the registry at its start, when its tab is shown, and every 30 s while it is visible. Asking for a checkpoint was tried first, and tells of no fence, so it looks the pool up. That is one small lookup every 30 s for each visible tab.

**Test.** `TestAnOpenTabAndTheHomeScreenFollowAFenceAndItsRecovery`.
