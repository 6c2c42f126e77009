# A replica that knew its disk was old reported a complete archive

**Found by** a model acting as tester of the fixes to nodes.

**How it showed.** With the mirrors down, a replica on an old disk refused reads, while `cadastre_archive_complete` was 1.

**Cause.** Only a catch-up told the archive that entries were missing, and none began, since nobody offered a checkpoint.

**Fix.** The size that the witnesses prove saved tells it too. One open round does not, since that round may never be saved.

**Test.** `TestOldDisksAnswerNoReadWhileTheMirrorIsDown`.
