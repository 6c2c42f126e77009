# If the check of seals stops under a draft, a member misled by a false seal is called a proven forger

**Found by** a model acting as tester of the audit. No release had it.

**Promise.** docs/recovery.md, Alarms: a change past the checked seals that may have relied on a false one is shown as in doubt (journal/bugs/ruling-innocent-purchase-listed-as-forged.md).
It came with [the allowance of the check of seals](voided-edit-kills-every-later-audit.md), and the audit of 0.6.0 passed its script.

**How it showed.** The log of honest-sales-hide-a-false-seal: a small voided change, 620 honest sales, a false seal, B's record in numbers that only such a seal could show
as B's, and a true last seal. `audit --scan --ruling` stops checking at entry 597, and reports "1 proven forgery". `explain 668` gives no doubt. 0.6.0, and `CONTROL=1` (400 sales),
report 0 forgeries and "its signers may be honest". By reading, B's key is then in `notices.Forgers`, so none of its undone changes is offered for signing again.

**Cause.** `MayRestOnFalseSeal` (internal/audit/doubt.go) knows `TooCostly`, which a draft never records (`checkSeals`). Its fallback needs `WrongSeal || LastSealSkipped`.
The replay without the ruling, in tables, fits its allowance where the trie does not, so the last seal is compared and is true, and both are false.
Once the same ruling is certified, that stretch is `TooCostly`, and so in doubt.

**How bad.** Medium to low: the trustees are told that an honest key is a proven forger while they draft the ruling, by the command that is to settle such doubts.

**Fix.** Honest work [no longer stops a scan](honest-sales-hide-a-false-seal.md), so the false seal is found. Where a check does stop, `seals.stopped` says so, also to a later recovery in that directory, and each later change that a false seal could explain is in doubt, whatever the last seal holds.

**Test.** `TestNobodyIsAccusedAfterTheCheckOfSealsHasStopped` and `TestWorkAfterAVoidedChangeHidesNoFalseSealFromAScan` in `internal/recovery`.
