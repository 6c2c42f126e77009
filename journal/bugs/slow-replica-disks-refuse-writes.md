# On slow disks, the leader said that writes had stopped

**Found by** a model acting as tester of the fixes to consensus.

**How it showed.** With every replica's fsync at 1.2 to 1.5 s, 19 to 31% of changes were refused. Release 0.4.0 refused none.

**Cause.** The fix of [core-hung-majority-never-refuses](core-hung-majority-never-refuses.md) refused writes once a command took twice as long as the
quicker of the last two. Most take one sync. One that comes behind a compaction waits for many, so writes were refused after every compaction.

**Fix.** The leader also allows ten syncs, going by its own last write or by the quicker of the last two commands, and up to 35 s. It looks again when
the time is up, in case the disk has just become slow. Quick disks that hang still stop writes after 2 s.

**Test.** `internal/replica/lead/testdata/commit.txt`.
