# A ruling did not spare a recovery the cost of the wide changes that it voided

**Found by** a model acting as tester of the replay.

**How it showed.** Each voided sale of `0.0.0.0/0` took 0.4 s over 50,000 holdings.

**Cause.** Each voided change was tried in full, only to tell the report whether it was a forgery anyway. Cutting holdings also took holdings times runs.

**Fix.** Over more than 1,024 holdings a voided change is tried only for its authority, in both layers. Such a change is then not marked `forged` for numbers
that it lacks. No verdict changes. `cut` walks its two sorted lists together.

**Test.** `TestAVoidedWideChangeCostsNoMoreOverMoreHoldings` in `internal/replay`.

**Since 0.6.0 the script fails again.** The [search for revived forgeries](ruling-revives-a-proven-forgery.md) must try what a ruling voids. It gives up at a fixed allowance, so the cost no longer grows with the number of sales,
but the script's recovery took 7.1 s of processor time, against 3.1 s for its audit. That cost was accepted, since without the search a theft can be certified.
