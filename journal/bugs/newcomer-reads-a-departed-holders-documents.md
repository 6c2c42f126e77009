# A newcomer with a departed holder's id became that holder, and read its documents

**Found by** a model that reviewed the open bugs of 0.14.0.

**How it showed.** A holder left. A later dump gave its id to another organisation, with other numbers. `reconcile` renamed the departed holder, and the newcomer claimed it and fetched its evidence. Likewise, when a few ids shifted, their rows went to their neighbours.

**Cause.** Holders were paired by id, though the organisations differed and no row was shared.

**Fix.** The run stops and [asks](../reconcile-asks-who-is-who.md).

**Test.** `TestANewcomerWithADepartedHoldersIDReadsNoneOfItsDocuments`, `TestANewcomerNeverBecomesTheHolderThatHadItsID` and `TestAFewIDsThatShiftGiveNoRowToANeighbour`. They need the new flag, so the scenes were seen failing on the released program.
