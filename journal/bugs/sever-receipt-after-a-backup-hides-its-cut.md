# Two receipts still hid the cut that keeps a backup

**Found by** a model acting as tester of [the fix for one receipt](anew-receipt-hides-the-backups-cut.md).

**How it showed.** Only a backup was left, with the receipts of the first change after it and of a later one. `recover` offered only the later receipt's cut, whose `give_up` began at entry 0.
A later receipt likewise hid the cut at [a certificate's head](cut-none-behind-the-latest-record.md).

**Cause.** The first receipt proves the backup under its own note, so a cut must keep that note. But the note was not listed, since no source had its seal.

**Fix.** With each earlier tree whose last tile is held, the list takes the note that its cut must keep. What a trustee accepts is unchanged.

**Cost.** That cut needs a `give_up` of the round's other entries.

**Left, by reading.** A backup that lacks an entry of its last tile still brings no cut into the list. Run again without the later receipts.

**Test.** `TestAReceiptThatFollowsABackupIsOfferedAsACutBesideALaterOne`, seen failing. Both cases were run on the real programs, before and after.
