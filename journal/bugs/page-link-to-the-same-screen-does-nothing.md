# Clicking Changes showed the old list as proven

**Found by** a model tester, in Chromium on 0.17.0: row W7 of the page's faults.

**How it showed.** It said "Nothing has changed" after another key had signed a route.

**Cause.** A browser does nothing for a link to the address that it has.

**Fix.** Such a link draws the screen again, and the list says how long ago it was read.

**Test.** `TestChangesShowsItsAgeAndItsLinkReadsItAgain`.
