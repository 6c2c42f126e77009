# Go's own errors reached the member

**Found by** a model tester, in Chromium on 0.17.0: one of the page's smaller faults.

**How it showed.** They were `ParseAddr`, `fetch() failed`, `context deadline exceeded` and escaped letters. A search by name was told to add `holder:`.

**Cause.** Only advice for the command line was reworded.

**Fix.** Those are reworded too. Letters of other scripts than Latin stay escaped in errors, since they may look alike.

**Test.** `TestAMemberIsToldNothingInGosOwnWords`.
