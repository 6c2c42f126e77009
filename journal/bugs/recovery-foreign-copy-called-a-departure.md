# Another registry's copy was reported as this one's, departing at entry 0

**Found by** a model acting as tester of the recovery.

**How it showed.** A test registry's disk read as a rewrite since the founding, with a date from this registry's witnesses.

**Cause.** The bisection compares only hashes, and nothing looked at the copy's founding record.

**Fix.** A copy that differs from the first entry and shows another founding record is named as another registry's, and is not
dated. The audit still exits 4, since an intruder could plant such a record.

**Test.** `TestAnotherRegistrysCopyIsNotCalledARewriteOfThisOne`.
