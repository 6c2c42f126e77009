# A resumed watch repeated an earlier recovery's revisions

**Found by** a model acting as tester of the fixes to the client.

**How it showed.** Across two recoveries, runs of `watch --once` printed entries 5, 5 and 9 as revised.

**Cause.** What had been taken back was only in memory.

**Fix.** A position passes a recovery only once its revisions are printed. So verdicts below that recovery's head are left out, as far as no later ruling reaches back.
From the entry that one reaches back to, some may still repeat: a verdict does not say which recovery first gave it, and a repeat does less harm than a gap.

**Test.** `TestAResumedWatchDoesNotRepeatAnEarlierRecoverysRevisions`.
