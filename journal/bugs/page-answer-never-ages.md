# An answer stayed green and one second old for ever

**Found by** a model tester, in Chromium on 0.17.0: row W6 of the page's faults.

**How it showed.** An open tab named a thief as the holder, right under the notice of the recovery.

**Cause.** The age was drawn once.

**Fix.** Every verdict shows its present age, and turns amber after 30 s. It is set before a tab from the back-forward cache is drawn. A recovery has the screen read again, or marked in red if a form was typed in.

**Test.** `TestAnAnswerShowsItsPresentAge`, `TestATabFromTheBackForwardCacheShowsItsAgeAtOnce` and `TestAnOpenTabAndTheHomeScreenFollowAFenceAndItsRecovery`.
