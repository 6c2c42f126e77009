# About 580 honest sales use up the allowance of the check of seals, so a later false seal goes unreported

**Found by** a model acting as tester of the audit. No release had it.

**Promise.** R10 (`--scan` checks every unchecked seal). docs/limits.md excepts only seals that "follow voided changes which cost too much to apply".
Here the one voided change is a 200-byte set-fields of an unrelated holder. It came with [the allowance of the check of seals](voided-edit-kills-every-later-audit.md), and the audit of 0.6.0 passed its script, in under a second an audit.

**How it showed.** Honest replicas save that change, and then 620 sales of scattered /24s from a /8 that has an ordinary holding record (4 fields, 170 bytes).
An intruder logs a false seal and then a true one. `audit --scan` under the draft stops at entry 597 of 670, with `wrong_seal: false`.
After the recovery, even in a fresh directory, 597 to 669 are `too_costly` for good ("they follow changes that a recovery voided, and that cost too much to apply"),
and no false seal is listed. No flag has them checked. The replay without the ruling, which is said to have the same allowance, passes. `CONTROL=1` makes 400 sales.

**Cause.** `meter` (internal/replay/tail_cost.go) charges every change after the first fallen one, also those that stand under the ruling, and which
the check would apply with no allowance if there were no ruling. A sale from a record in p pieces costs p + 2 x size/256 reads (`Record`, `spendOnCrowd`): about 2,000 here,
against an allowance that grows by 1 for each entry. By reading, `Records` also charges a sale for each assignment under it, even with keep-assignments.

**How bad.** Medium to low. The report says that the seals are unchecked, and the recovery replaces the state. But with no help from the intruder nobody learns that lookups were false.

**Also shown** (by scripts that were not kept, on imported registries; 0.6.0 reports the false seal in both): about 600 sparse IPv6 /32 allocations from the pool's
`available` /12, whose record the import makes; and one single sale, with keep-assignments, of a block with 560,000 imported assignments (540,000 pass).

**Fix.** The check had borrowed the allowance of the replay without the ruling. That is small and the same everywhere, since a record depends on it. No record depends on this check, and the bug that it was to end was one of memory.
So a scan and the monitor now count no work at all, and may take an eighth of the machine's memory (`sealsAllowance`). A plain audit, which a monitor also waits for at its start, stops after 64 times the former work and leaves the rest to them, as it does a long backlog.
Only a scan or the monitor records `too_costly`. If the tables give up on the state that a check starts from, the trie goes from the first voided change, since the tables refuse any step of over 32 MiB.

The first idea was to charge only the changes that fall. It is unsound: a voided edit can make a record large, and each standing sale then cuts another copy of its fields.
A check that needs no bound was not found. A seal hashes whole records, and 9 MB of log can make one of 50 GB.
Allowing one step all that was left lost too: a record of 125 MB, made at once, peaked at 1.5 GiB. A step now gets a quarter.

**Cost.** As in 0.6.0, costly voided changes can hold a scan for long: 3,000 sales that cut a record of 64 KB took over a minute. The monitor follows meanwhile. A plain audit checks no later seal of that epoch until one of them has passed that place. At first it [skipped later epochs too](old-epoch-blinds-plain-audits.md).
With 4 GiB of addresses, the earlier bug's log takes at most 250 MiB, and one that grows a record by degrees 1.8 GiB.

**Test.** `TestWorkAfterAVoidedChangeHidesNoFalseSealFromAScan` in `internal/recovery`, and `TestAStepThatTheTablesRefuseLeavesNoSealUncheckedIfMemorySuffices` in `internal/replay`.
