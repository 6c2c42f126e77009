# A good copy could bring no cut into the list

**Found by** a model that read the code, twice.

**How it showed.** Only by reading. A mirror that alone has the last rounds could withhold the hashes around the latest record's head, so that its own head, with a hole back to the start, was the only cut. And a backup that lacked an entry of its last tile brought no cut beside a later receipt.

**Cause.** No cut could end before the latest record. A copy was told from a receipt by whether its last tile was whole.

**Fix.** A tree also counts if a source that is a copy of the log reaches its end. The first case is still open, since the [rewind](../rewinds.md) that fixed it was reverted.

**Test.** `TestABackupThatLacksAnEntryOfItsLastTileIsStillACut`, and `TestKnownIssueAMirrorThatWithholdsTheHashesAroundTheFloorHidesAnEarlierCopy`.

**Why no cut can help.** A head must extend the latest record's, and to keep the backup it needs the hashes from the backup's end to there. In this case no source gives them.
It is [the loss of an older backup](listed-upkeep-after-the-backup-empties-the-registry.md) by another road, and only a rewind ends it.
