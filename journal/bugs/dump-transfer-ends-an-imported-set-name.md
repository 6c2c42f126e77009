# A sale of its AS number ended an imported set's name

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** The AS number of an imported `AS-TRANSIT` was sold, and the dump kept the set. `reconcile` exited 2, and only the full name was left.

**Cause.** A transfer drops `as-set-aliases`, and only an import could write it.

**Fix.** Under [version 7](../rules-7.md#4-short-names), a registrar's key can write it, and `reconcile` does. That also covers a set which is new in the dump, since a run that was stopped after the transfer cannot tell the two apart.

**Test.** `TestASetKeepsItsImportedNameThroughATransferWhereverTheRunStops`, `TestOnlyTheRegistrarGivesASetItsShortName`.

**Cost.** A new version of the rules. A registry has the bug until it adopts that. A stolen registrar's key, or the log key with a member's, can now take a short name until a recovery.
The leader does not check that a name is given only once. `reconcile` does, and readers take the first.
