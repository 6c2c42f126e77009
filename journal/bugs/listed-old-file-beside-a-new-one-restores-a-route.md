# A new file hid a stale one of its class

**Found by** a model acting as tester, as `listed-old-file-beside-a-new-one-restores-a-route`.

**How it showed.** Routes came in two files. One was two years old, and the other new. The run exited 0, and restored a former origin.

**Cause.** Ages were kept for each class, so the newest date of any file passed them all.

**Fix.** The registry also [keeps](../what-a-run-was-given.md) the age of each file that shares a class, by its source and its place in the order of dates. No place may get older. A file that has changed must also be no older than the newest of the last ones.

**Test.** `TestANewFileHidesNoStaleOneOfItsClass`, and the seeded `TestAJobThatGoesWrongIsStoppedAndASoundOneNever`.

**Still open.** A stale file passes if it has exactly the date that another file of its class and source had, and that one has changed since: `TestKnownIssueAStaleFilePassesForAnotherOfItsDate`. Files are also not compared one by one in a run that changes their number, or if there are too many for one field (about 90).
