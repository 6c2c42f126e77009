# `reconcile` deleted an AS set that the dump still had

**Found by** a model acting as tester of the formats and their standards.

**How it showed.** The set's maintainer was added to a customer's `aut-num`. Under `--accept-loss routing`, the next run deleted the set and exited 0. One bad member did the same, and one bad DS record deleted a delegation.

**Cause.** The importer chose a set's owner afresh from each dump, and `reconcile` could not tell an object that was left out from one that was deleted.

**Fix.** The importer is told the stored sets, and an imported set stays at its AS number while that keeps its holder. It also returns the key of each object that it leaves out. For those the registry keeps the route, domain, set or assignment that it has, and the run exits 2. A kept set is placed again from its stored members, so no other set can take its pages.

**Test.** `TestReconcilingKeepsWhatTheDumpStillHas`, `TestAnAssignmentThatIsLeftOutKeepsItsUnsoldPart`, and the seeded `TestNeitherSpoiltObjectsNorItsOwnExportChangeARegistry`. `TestASetDoesNotFollowItsASNumberToABuyer` guards against a fix that goes too far.

**Cost.** The last part of reading a dump waits for the replay. If a stored set no longer fits its AS number, the dump is refused.

**Still open.** A transfer of the AS number ends the set's old name, with status 2. Only an import can write such a name under today's rules.
