# After an ordinary upkeep, no recovery could finish from an earlier backup

**Found by** a model acting as tester, as `listed-version-2-record-leaves-no-cut`.

**How it showed.** An upkeep replaced a trustee, and then only an earlier backup was left. `recover` fenced, exited 2 and offered no cut.

**Cause.** A record of version 2 has no edge, so nothing could be appended to its head.

**Fix.** A [rewind](../rewinds.md) needs only the size of that head, so it works after records of every version. Writing version 3 sooner would only have led to [the next bug](listed-upkeep-after-the-backup-empties-the-registry.md). The row in the limits is gone.

**Test.** `TestARecoveryKeepsAllThatAnyOneBackupHolds` and `TestTheSameBackupServesASecondDisaster`. Two older tests took the only cut on offer. They now want that to be the rewind, and still want the cut at the record's head to work.
