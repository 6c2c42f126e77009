# Under another name for its holder, a watch skipped its downtime

**Found by** a model acting as tester of clients and readers.

**How it showed.** A watch was restarted under the holder's new handle, or its id. It began at the present, and never told of a sale.

**Cause.** Positions were filed under the name that was typed.

**Fix.** A name with no position takes the earliest stored one of the same holder, and a save moves all of a holder's names.

**Test.** `TestAWatchKeepsItsPlaceUnderEveryNameOfItsHolder`.

**Cost.** One more lookup for a new name.
