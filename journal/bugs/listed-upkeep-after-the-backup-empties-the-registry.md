# An upkeep after the last backup made a recovery give up that whole backup

**Found by** a model acting as tester, as `listed-upkeep-after-the-backup-empties-the-registry`.

**How it showed.** A backup had 910 entries, and an upkeep came at 1,111. With only the backup left, the one cut on offer gave up entries 0 to 1,110. `recover` exited 0 with an empty registry.

**Cause.** The record's edge has one hash for entries 0 to 1,023. Nothing inside can be proven under it without the hashes of entries 910 to 1,023, and every head had to extend that record's.

**Still open.** A [rewind](../rewinds.md) fixed it, but its rule was unsound and was reverted. Make a backup after each upkeep and recovery.

**Test.** `TestKnownIssueAnUpkeepAfterTheLastBackupLosesThatBackup`.
