# Changes buried a flagged entry under 1,100 edits, and left 100 out

**Found by** a model tester, in Chromium on 0.17.0: row W22 of the page's faults.

**How it showed.** The ones left out could be confirmed, and no entry had a date.

**Cause.** It was one list, cut at 1,000 everyday entries.

**Fix.** Flagged entries come first. Up to 10,000 everyday ones are shown 200 at a time, and beyond that the button says how many it confirms unseen. The witnesses date the newest 256 of each kind.

**Test.** `TestAFlaggedEntryComesFirstAndNoEverydayOneIsLeftOut`.
