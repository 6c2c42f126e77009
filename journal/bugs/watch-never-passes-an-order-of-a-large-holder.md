# `watch --once` of a large holder never moves past an order that took a block

**Found by** a model acting as tester of the clients.

**Promise.** members.md: the position stays only before a transfer "that the replicas gave no means to judge". Also in 0.6.0 (one run). Low.

**How it showed.** healthy replicas, 196,000 changes, one `transfer --to pool` by the trustees. Each resumed run takes 10 s, exits 0, prints the order as foreign and all later changes again, and returns the same entry. `CONTROL=1`: a short history.

**Cause.** the order is `unsure`, so `at` stays before it (`inDoubt`). signers.go `mark` sets `wanted` only if a contact signed, so `settleDoubts` never reads on, and each run starts the history afresh.

**Open.** It was found too close to the release for a safe fix, and none was tried. An idea: set `wanted` whenever a transfer is left unsure.

**Test.** The script [`watch-never-passes-an-order-of-a-large-holder`](../../internal/e2e/known/testdata/watch-never-passes-an-order-of-a-large-holder/run).
