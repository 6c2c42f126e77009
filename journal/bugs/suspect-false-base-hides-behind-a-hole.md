# A decoy base inside a hole hid a false base

**Found by** a model acting as tester, as `suspect-false-base-hides-behind-a-hole`.

**How it showed.** Three stolen keys vouched for a false base, and for a decoy among entries that a recovery had given up. The monitor, the audit and `verify --log` all passed.

**Cause.** The log has no root at the decoy's size, and the comparison gave up all remaining bases at that failure. `verify` did not say that it had left any.

**Fix.** A base whose root is lost is not due. No trustee can start from it either. That also holds for a recovery's choice of the base in use, and for the bases that a monitor makes for the mirrors. `verify --log` lists under "Not proven" each base that it did not compare.

**Test.** `TestADecoyAmongLostEntriesHidesNoOtherBase` in `internal/incident/basecheck`.
