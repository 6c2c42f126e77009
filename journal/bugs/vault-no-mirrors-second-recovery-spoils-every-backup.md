# With no mirrors, every backup after a second recovery exited 4

**Found by** a model acting as tester of recoveries. 0.13.0 shows it too.

**How it showed.** Each backup lacked the first recovery's verdicts, and no node had them.

**Cause.** A seed carried only the latest list, and only mirrors kept the older ones.

**Fix.** If the new epoch has no mirrors, the seed carries every list that the audit, its directory or a source has. Replicas already took those from a seed.

**Cost.** Those lists are copied before writes resume. A list that an earlier release left behind must be copied by hand, as the changelog says.

**A slip.** The test first failed after the fix too, since the clone of a disk that it gave as a source has only the latest list.

**Test.** `TestWithNoMirrorsABackupHasEveryRecoverysVerdicts`.
