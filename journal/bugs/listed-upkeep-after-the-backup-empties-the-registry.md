# An upkeep after the last backup made a recovery give up that whole backup

**Found by** a model acting as tester, as `listed-upkeep-after-the-backup-empties-the-registry`.

**How it showed.** A backup had 910 entries, and an upkeep came at 1,111. With only the backup left, the one cut on offer gave up entries 0 to 1,110. `recover` exited 0 with an empty registry.

**Cause.** The record's edge has one hash for entries 0 to 1,023. Nothing inside can be proven under it without the hashes of entries 910 to 1,023, and every head had to extend that record's.

**Fix.** A recovery can [rewind](../rewinds.md) the log to the backup's checkpoint. The same holds after a recovery's record, and for a recovery's seed as the only copy. If a late receipt proves the witnesses' head, the refusal lists the rewind beside the hole.

**Test.** `TestARecoveryKeepsAllThatAnyOneBackupHolds`, which is seeded, and the others in its file. `TestARewindKeepsOnlyAHistoryThatWasSaved` has the rule. The tester's script passes unchanged.

**Cost.** Trustees and readers of certificates need this release for such a recovery.
