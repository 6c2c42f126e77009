# After an ordinary upkeep, no recovery could finish from an earlier backup

**Found by** a model acting as tester, as `listed-version-2-record-leaves-no-cut`.

**How it showed.** An upkeep replaced a trustee, and then only an earlier backup was left. `recover` fenced, exited 2 and offered no cut.

**Cause.** A record of version 2 has no edge, so nothing could be appended to its head.

**Still open.** A [rewind](../rewinds.md) fixed it, but its rule was unsound and was reverted. Writing version 3 sooner would only lead to [the next bug](listed-upkeep-after-the-backup-empties-the-registry.md). A later receipt, or the certificate of that record, gives a cut.

**Test.** `TestKnownIssueARecordOfVersion2LeavesNoCutForAnEarlierBackup`.
