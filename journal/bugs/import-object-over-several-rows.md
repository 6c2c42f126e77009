# Rows hid the registration that they were parts of

**Found by** a model that used the product as an outside user would, on release 0.7.0.

**How it showed.** One `inetnum` was two rows in the delegated file. An address in it gave the bare row, with no name.

**Cause.** The object became an assignment around the rows, whose own records are more specific.

**Fix.** Alike rows share the object as their one record, and an export cuts it into the same rows. Rows that differ get a copy of its fields.

**Test.** `TestAnObjectOverSeveralRowsIsNotHiddenByThem`, `TestRowsThatShareARecordGoOutAsTheyCame`.
