# A re-signed backup with a false hole passed its check, and hollowed out every node seeded from it

The same bug as `cosigner-seed-with-false-holes`.

**Found by** models acting as testers of the operator's tools and of the cosigners.

**How it showed.** The intruder added one hole, with its true hash, to a backup's tree file. `backup check` passed. Each seeded replica or mirror dropped those entries and logged `the archive is complete`.

**Cause.** The check read entries under the records' holes, and a seeded node took the holes of the seed's tree file. Nothing compared the two.

**Fix.** `Copy.Prove` refuses a hole that no verified record gives up, for a backup, its check and a seed alike. A node that has such a hole already is incomplete until another copy
proves what lies in it, and then fetches that. See [the decision](../records-decide-holes.md).

**Test.** `TestCheckRefusesAHoleThatNobodyGaveUp`, `TestASeedWithAHoleThatNobodyGaveUpIsRefused`, `TestAHoleThatNobodyGaveUpIsNotCompleteUntilFilled`, `TestADamagedRecordCostsTheLogNothing`.
