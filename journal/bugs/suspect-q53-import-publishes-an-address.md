# A large import published stray e-mail addresses with only a note

**Found by** a model acting as tester of suspected bugs.

**How it showed.** One address in the `descr` of 12,000 objects entered the permanent log, with no flag.

**Cause.** Below 1 in 10,000 the importer waived its stop, since it could only omit or publish a whole field.

**Fix.** Such a line is left out unless `--publish` names its field, and the summary says so. In a field that the registry interprets, such as `org`, any count stops the import. Stopping at any count in every field was rejected: LACNIC's real dump has one address, in `city`, and should import as it is.

**Test.** `TestARareAddressIsPublishedOnlyIfItsFieldIsNamed`.

**Cost.** Such files give another manifest than with 0.11.0, and `reconcile` removes the line from a registry that has it. `--publish` gives the old result.
