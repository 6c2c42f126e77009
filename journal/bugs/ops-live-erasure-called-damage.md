# A member's erasure during an audit was reported as damage to the replica

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A member erased its details after an audit had settled its head. The audit exited 4, with one document lost or altered.

**Cause.** Only erasures within the head excused an absent document.

**Fix.** [The fix for a recovery's new epoch](document-erased-in-the-new-epoch-called-missing.md) had ended this too, by the time of the report. It had no test for a plain audit.

**Test.** `TestOnlyAValidErasureDuringAnAuditExcusesAnAbsentDocument` in `internal/recovery`.
