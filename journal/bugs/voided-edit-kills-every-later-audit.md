# After a recovery, voided changes ran every audit and the monitor out of memory

**Found by** a model acting as tester of the fixes to the replay.

**How it showed.** The log of [one small edit](small-edit-blocks-recovery.md) was recovered in two seconds. With 4 GiB, `audit --ruling` aborted before the recovery, and every audit and the monitor aborted after it, for good.

**Cause.** Seals are [judged as replicas then saw the log](../seals.md), so their check applies what later rulings void. It had no allowance, and saved its progress only when it finished.

**Fix.** From a stretch's first change that a later ruling made fall, the check has [the allowance](../counted-allowance.md) of the replay without the ruling (`checkStretch`). So does the replay that finds its first state.
If that runs out, the false seals found so far are kept. The rest of a closed stretch is recorded in `too_costly`, and in `unknowable` too, for programs that know only that. The next stretch starts afresh from the recovery's state.
Under a draft nothing is recorded as passed over, since the draft may never be signed.

The first plan was to try the stretch with `RunWithin`, and check it if that passed. But the tables put off cutting a record, and the trie does not: one that is cut a thousand times and then sold whole costs them little. So the trie has its own count (`internal/replay/tail_cost.go`), against the same brake.

**Cost.** The seals between a theft and its recovery are checked on one core. An intruder can leave those unchecked with costly changes, but no others, and a recovery has by then replaced their state. No record depends on this count.

That allowance [hid false seals](honest-sales-hide-a-false-seal.md). A scan and the monitor are now bounded by the machine's memory alone.

**Elsewhere**, by reading. `explain`, a certificate's recomputation, a replica's rebuild and a lost quarantine's recomputation replay only under the rulings, and `tryUnruled` reads at most `stage.MostTried` holdings. A backup's check replays nothing.
`export --since` replays to the given checkpoint without later rulings and with no allowance. That is the checkpoint that the last export printed, and so a replay which that export finished. It was left alone.
Costly changes that no ruling voids have no allowance, in this check or any other replay.

**Test.** `TestCostlyVoidedChangesLeaveOnlyTheSealsOfTheirOwnEpochUnchecked` and `TestSealsThatADraftMakesTooCostlyAreLeftToALaterAudit` in `internal/recovery`. `TestCheckingSealsStopsAtItsAllowanceAndKeepsWhatItFound` in `internal/replay`.
