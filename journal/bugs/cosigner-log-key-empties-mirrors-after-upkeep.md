# After an upkeep, the log key could make every mirror drop the saved log

**Found by** a model acting as tester of the cosigners.

**How it showed.** With one round kept from the mirrors before an upkeep, `/rewind` to 0 was answered with 200, and they
served an empty log.

**Cause.** Each record reset all that bounded a rewind to the record's head, which counted only if the log held all of it.

**Fix.** A mirror keeps its last fully cosigned tree across epochs, unless a recovery gives it up. That alone would leave the
rounds that it was never shown to be saved, so a rewind also [cuts only on proof](../rewind.md).

A mirror therefore refuses to follow an upkeep whose head leaves out what was saved.
`TestAuditFindsAnEarlierUpkeepThatDroppedSavedUpdates` relied on mirrors following one, and hung. It first deletes their
`checkpoint` files, which leaves them as ignorant as an old release's were.

**Test.** `TestUpkeepDoesNotLetTheLogKeyDropSavedEntries`, `TestOnlyARulingGivesUpWhatWasSaved`,
`TestSavedTreeThatEndsInAHoleStrandsNoMirror`.
