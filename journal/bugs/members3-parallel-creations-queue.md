# Parallel creations of different records queue

**Found by** a model tester, as `members3-parallel-creations-queue`.

**How it showed.** Twenty `record create` commands for different records ran at once from one memory, 200 ms from the replica. They took 13 s, against 2.8 s with 0.18.0, and 1.9 s with a memory each. A stopped `record sync` of another holder also made a creation exit 1.

**Cause.** `submission.takeTurn` holds the memory's one exclusive turn through a creation's last checks, which take about three round trips.

**Caused by a fix?** Yes, by 309a7783, whose journal names the cost but had not timed it.

**Fix.** Creations share the lock that a sync takes alone. Windows has no lock of a directory, so there they share its named event, and hold a second one that says so. A probe of the second event by the sync would have let 0.19.0's sync run beside them. A creation still waits for a sync of any holder.

**Tests.** `TestCreationsOfDifferentRecordsCheckAtOnce`, and `TestOpenFilesShareALockThatKeepsOutOnlyOneWhoIsAlone`, which also runs under Wine.
