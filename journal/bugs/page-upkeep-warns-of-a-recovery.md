# A routine upkeep warned that a recovery may undo the answer

**Found by** a model tester, in Chromium on 0.17.0: one of the page's smaller faults.

**How it showed.** It showed as the fence's banner.

**Cause.** A fence does not say what will follow it, but for its reason, which is for people.

**Fix.** The banner quotes the reason, and says what each of the two means. The commands' wording is as it was.

**Test.** `TestAnOpenTabAndTheHomeScreenFollowAFenceAndItsRecovery`.
