# In a `too_costly` stretch a proven forger becomes "may be honest", and `explain` sends the operator to a scan that never settles it

**Found by** a model acting as tester of the audit. No release had it.

**Promise.** docs/recovery.md, Alarms: a change in doubt is settled by `audit --scan`. It came with [the allowance of the check of seals](voided-edit-kills-every-later-audit.md), and the audit of 0.6.0 passed its script.

**How it showed.** A small voided change, 620 honest sales (as in honest-sales-hide-a-false-seal), and T's forged record in C's block. No seal is false.
In the recovery's directory `explain` calls it a forgery. After `audit --scan` there, and after another, it says "its signers may be honest: replicas may have
served a false state, and audit --scan tells whether they did so before this change". `CONTROL=1` makes 400 sales.

**Cause.** `MayRestOnFalseSeal` (internal/audit/doubt.go) returns seal 0 for `TooCostly`, which `Doubt.String` (internal/audit/explain/doubt.go) words as "not yet scanned". No scan returns to that stretch.

**How bad.** Low: a wrong instruction, and a forger is no longer named.

**Fix.** A scan [now checks these seals](honest-sales-hide-a-false-seal.md), and so names the forger. Where their states do not fit in memory, the doubt says that (`too_large`), and advises no scan.

**Test.** `TestNoScanIsAdvisedForSealsThatAScanCouldNotCheck` and `TestWorkAfterAVoidedChangeHidesNoFalseSealFromAScan` in `internal/recovery`.
