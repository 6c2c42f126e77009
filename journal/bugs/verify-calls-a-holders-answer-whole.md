# A holder's saved answer was called whole, and had no numbers

**Found by** a model tester, in Chromium on 0.17.0: row W11 of the page's faults.

**How it showed.** The screen from which it was saved had listed them.

**Cause.** Holdings are a second answer, which is not saved.

**Fix.** The page and `cadastre verify` say that they are left out, and name the query for them.

**Test.** `TestASavedAnswerMarksAnEndedRouteAndSaysWhatItLeavesOut`.
