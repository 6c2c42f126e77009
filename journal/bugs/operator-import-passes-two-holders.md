# An import said nothing when the row and the object named different holders

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The delegated file and the dump were a day apart, with a sale between. The import had no finding, and dropped the purchase unseen.

**Cause.** `pairOrganisations` noticed, and only dropped the pairing.

**Fix.** An object with a row's range whose `org` is another row's id stops the import, until `--accept-loss other-holder`. An organisation whose objects match the rows of several
ids gets a note. It does not stop the import, since one organisation can rightly have several accounts. LACNIC's published pair gives the same manifest as before.

**Test.** `TestARowAndAnObjectThatNameDifferentHoldersStopTheImport` and `TestAnOrganisationThatMatchesTwoHoldersIsNoted` in `internal/importer`.
