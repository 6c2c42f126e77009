# `reconcile` took fresh opaque ids for a sale of every block

**Found by** a model acting as tester of formats against their specifications.

**How it showed.** A file with the same rows under other ids enrolled every holder again, and transferred every holding.

**Cause.** Holders were matched by id, which the format promises only within one file.

**Fix.** If none of a registry's oldest holders keeps its id, the importer pairs the new ids with the stored ones by rows of unchanged date, and reads the file under the old ids. A first version asked that no id at all stay. That fails on a second run of one file, whose new member has been enrolled.

**Test.** `TestFreshIDsAreNoSales`, `TestAFileOfFreshIDsWithANewMemberCanBeRunAgain`, and the seeded `TestNoDumpChangesARegistryByFreshIDsAlone`.

**Cost.** Exports keep the old ids. Every run works out the export's rows.

**Left.** If only some ids change, or old ids are dealt out anew, a file cannot be told from one of real sales, and is taken for one unless organisations show otherwise.
