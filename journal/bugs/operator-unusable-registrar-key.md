# A recovery took a registrar's key that nobody can sign with

**Found by** a model acting as tester of the operator's tools.

**How it showed.** One mistyped digit in `--pool-key` gave status 0, and nobody could enrol or allocate.

**Cause.** Only a roster's keys were checked.

**Fix.** `Chain.CheckNextConfig` checks every key that gains a role, before the fence and when a trustee signs. Signed records are not
held to it, so old ones verify.

**Test.** `TestABadKeyURLOrRulingIsRefusedBeforeTheFence`.
