# If the check of seals stops under a draft, a member misled by a false seal is called a proven forger

**Found by** a model acting as tester of the audit. **Open:** it was found too late for a safe fix, and none was tried.

**Promise.** docs/recovery.md, Alarms: a change past the checked seals that may have relied on a false one is shown as in doubt (journal/bugs/ruling-innocent-purchase-listed-as-forged.md).
It came with [the allowance of the check of seals](voided-edit-kills-every-later-audit.md), and the audit of 0.6.0 passes the script.

**How it shows.** The log of honest-sales-hide-a-false-seal: a small voided change, 620 honest sales, a false seal, B's record in numbers that only such a seal could show
as B's, and a true last seal. `audit --scan --ruling` stops checking at entry 597, and reports "1 proven forgery". `explain 668` gives no doubt. 0.6.0, and `CONTROL=1` (400 sales),
report 0 forgeries and "its signers may be honest". By reading, B's key is then in `notices.Forgers`, so none of its undone changes is offered for signing again.

**Cause.** `MayRestOnFalseSeal` (internal/audit/doubt.go) knows `TooCostly`, which a draft never records (`checkSeals`). Its fallback needs `WrongSeal || LastSealSkipped`.
The replay without the ruling, in tables, fits its allowance where the trie does not, so the last seal is compared and is true, and both are false.
Once the same ruling is certified, that stretch is `TooCostly`, and so in doubt.

**How bad.** Medium to low: the trustees are told that an honest key is a proven forger while they draft the ruling, by the command that is to settle such doubts.

**Idea for the fix.** Have `checkSeals` tell `MayRestOnFalseSeal`, without storing it, which stretch a draft left unchecked, and treat that like `TooCostly`. By reading, `recoveredLater` also ends the doubt for unchecked seals before a later recovery, so test that case too.

**Test.** The script `internal/e2e/known/testdata/unchecked-seal-accuses-the-innocent/run`. `UNDER=DIR` has it audit with the program in DIR.
