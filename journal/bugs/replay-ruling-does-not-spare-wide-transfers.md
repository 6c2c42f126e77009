# A ruling did not spare a recovery the cost of the wide changes that it voided (partly open)

**Found by** a model acting as tester of the replay.

**How it showed.** Each voided sale of `0.0.0.0/0` took 0.4 s over 50,000 holdings.

**Cause.** Each voided change was tried in full, only to tell the report whether it was a forgery anyway. Cutting holdings also took holdings times runs.

**Fix.** Over more than 1,024 holdings a voided change is tried only for its authority, in both layers. Such a change is then not marked `forged` for numbers
that it lacks. No verdict changes. `cut` walks its two sorted lists together.

**Test.** `TestAVoidedWideChangeCostsNoMoreOverMoreHoldings` in `internal/replay`.

**In 0.6.0 the script failed again.** The [search for revived forgeries](ruling-revives-a-proven-forgery.md) must try what a ruling voids. Its allowance counted the ranges in outcomes, and these sales read 50,000 holdings to give 1,000 ranges. So only the clock would have stopped them, and the script's recovery took 8.0 s of processor time, against 4.1 s for its audit.
The [allowance](../counted-allowance.md) now counts the holdings that are read, and the search no longer looks for irregular changes, which tried each sale twice. `TestWorkThatNoOutcomeShowsIsCounted` in `internal/replay`.

**What remains.** The script still fails more often than not: on a busy machine its recovery took about 4.1 s, against 3.2 s for its audit. It allows 1 ms for each sale, and one sale takes about 25 ms to apply.
What the sales would have done decides which later changes are revived, and whether the last seal is true, so they cannot go untried without giving those up. An allowance small enough for the script would give up on honest wide changes too.
The added time is bounded by the allowance: about five minutes of one core at full size, by arithmetic. `TestKnownIssueVoidedWideChangesAreTriedUpToTheAllowance` in `internal/replay` is expected to fail.

**An attempt** cut the allowance to 1,024 reads ("Try giving up on voided wide changes almost at once", reverted). On real processes, a ruling that voided just two sales across 1,000 holdings then had its replay given up.
An honest record was listed as revived, and the audit said that a recovery would be refused. With the present allowance it lists nothing. So the time is saved only by making [the other known issue](ops-revival-replay-blocks-recovery.md) common.
