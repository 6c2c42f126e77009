# A resumed watch repeated an earlier recovery's revisions

**Found by** a model acting as tester of the fixes to the client.

**How it showed.** Across two recoveries, runs of `watch --once` printed entries 5, 5 and 9 as revised.

**Cause.** What had been taken back was only in memory.

**Fix.** A position passes a recovery only once its revisions are printed. So verdicts below that recovery's head are left out, as far as no later ruling reaches back.

That first fix still repeated those from the entry that a later ruling reaches back to, since a verdict does not say which recovery first gave it. Now the position also
carries the verdicts that were printed, at about two bytes each, with a digest of the numbers for one that set aside only a part. Guessing from a verdict's class and causes
was rejected: a new ruling can undo a change with no link to it, and a gap does more harm than a repeat.

A position must fit in an argument of a command, so that second fix kept only the newest 24 kB, and older verdicts could repeat. Now the whole list is then a file
in the client's memory, and the position has its digest. A watch that lacks the file says so.

**Test.** `TestAResumedWatchDoesNotRepeatAnEarlierRecoverysRevisions`, `TestARulingThatReachesBackRepeatsNoRevision`, `TestAPositionKeepsTheOldestOfVeryManyVerdicts`.
