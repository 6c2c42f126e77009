# About 580 honest sales use up the allowance of the check of seals, so a later false seal goes unreported

**Found by** a model acting as tester of the audit. **Open:** it was found too late for a safe fix, and none was tried.

**Promise.** R10 (`--scan` checks every unchecked seal). docs/limits.md excepts only seals that "follow voided changes which cost too much to apply".
Here the one voided change is a 200-byte set-fields of an unrelated holder. It came with [the allowance of the check of seals](voided-edit-kills-every-later-audit.md), and the audit of 0.6.0 passes the script, in under a second an audit.

**How it shows.** Honest replicas save that change, and then 620 sales of scattered /24s from a /8 that has an ordinary holding record (4 fields, 170 bytes).
An intruder logs a false seal and then a true one. `audit --scan` under the draft stops at entry 597 of 670, with `wrong_seal: false`.
After the recovery, even in a fresh directory, 597 to 669 are `too_costly` for good ("they follow changes that a recovery voided, and that cost too much to apply"),
and no false seal is listed. No flag has them checked. The replay without the ruling, which is said to have the same allowance, passes. `CONTROL=1` makes 400 sales.

**Cause.** `meter` (internal/replay/tail_cost.go) charges every change after the first fallen one, also those that stand under the ruling, and which
the check would apply with no allowance if there were no ruling. A sale from a record in p pieces costs p + 2 x size/256 reads (`Record`, `spendOnCrowd`): about 2,000 here,
against an allowance that grows by 1 for each entry. By reading, `Records` also charges a sale for each assignment under it, even with keep-assignments.

**How bad.** Medium to low. The report says that the seals are unchecked, and the recovery replaces the state. But with no help from the intruder nobody learns that lookups were false.

**Also shown** (by scripts that were not kept, on imported registries; 0.6.0 reports the false seal in both): about 600 sparse IPv6 /32 allocations from the pool's
`available` /12, whose record the import makes; and one single sale, with keep-assignments, of a block with 560,000 imported assignments (540,000 pass).

**Idea for the fix.** Charge only the changes that fall under the ruling. First show that a standing change cannot be made costly by a fallen one, or [the earlier bug](voided-edit-kills-every-later-audit.md) returns.

**Test.** The script `internal/e2e/known/testdata/honest-sales-hide-a-false-seal/run`. `UNDER=DIR` has it audit with the program in DIR.
