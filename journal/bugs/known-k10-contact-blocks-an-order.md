# A stolen key blocked its own removal, if a later order arrived first

**Found by** a model reproducing known issues.

**How it showed.** The trustees sent two orders on one holder out of turn, and the thief wrote once. The earlier order was refused, though it undid nothing of the later.

**Cause.** All of a holder's fields were one subject, and so were a record's. A contact's details were a rival of its removal. An order that lost to any rival competed with the contacts' stamps.

**Fix.** [Version 4](../rules-4.md) has a subject for each field, and details do not rival a removal. An order to edit a record still fails if the holder deletes the record first,
as a transfer does if it sells the numbers: an order to create it is not stopped.

**Test.** `out-of-turn.txt` and `adoption-4.txt` in `internal/replay/testdata`.
