# One change voided in a closed epoch kept plain audits from all later seals

**Found by** a model acting as tester of the fixes to the check of seals. No release had it.

**How it showed.** A recovery voided one record of 63 KB over 1,000 holdings. Every plain audit stopped its check there, and exited 0 over a false seal in the next epoch. 0.6.0 exited 4.

**Cause.** [An earlier fix](honest-sales-hide-a-false-seal.md) had a plain audit leave "the rest" to a scan, though the seals after a recovery owe nothing to the state before it. That fix also weakened the test that said so.

**Fix.** The end of a closed epoch is recorded in `seals.left`, and the check goes on. A scan or the monitor comes back to it. Until then, a change there that may rest on a false seal is in doubt.
The same now holds where a draft stops the check in a closed epoch, which was a lead: a run of the real programs showed that it goes on there too.

To go on without recording anything would have been simpler. But each audit would then repeat the work, and check no seal at all once 262,144 entries had followed.

**Test.** `TestCostlyVoidedChangesLeaveOnlyTheSealsOfTheirOwnEpochUnchecked`, which asks it of a plain audit again, and `TestSealsThatAPlainAuditLeftInAClosedEpochAreCheckedLater`, in `internal/recovery`.
