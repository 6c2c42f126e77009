# `watch --once` of a large holder never moves past an order that took a block

**Found by** a model acting as tester of the clients.

**Promise.** members.md: the position stays only before a transfer "that the replicas gave no means to judge". Also in 0.6.0 (one run). Low.

**How it showed.** healthy replicas, 196,000 changes, one `transfer --to pool` by the trustees. Each resumed run takes 10 s, exits 0, prints the order as foreign and all later changes again, and returns the same entry. `CONTROL=1`: a short history.

**Cause.** the order is `unsure`, so `at` stays before it (`inDoubt`). signers.go `mark` sets `wanted` only if a contact signed, so `settleDoubts` never reads on, and each run starts the history afresh.

**Fix.** With the contacts in the position, the order is judged at once. Without them, any transfer that is left unsure makes the run learn them [from the log](../watch-past.md) before it stops.

**Test.** `TestAPositionPassesAnOrderWithoutTheHoldersHistory` and `TestARunReadsOnForAnOrderThatItCouldNotJudgeInTime`.
