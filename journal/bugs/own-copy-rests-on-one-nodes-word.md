# An audit took one node's word for old entries, and `recover` was slow to end

**Found by** the model that fixed [incident-own-copy-hides-lost-entries](incident-own-copy-hides-lost-entries.md), and by [a benchmark](../cost-of-0.12.md).

**How it showed.** For entries in its own copy, an audit believed the first node that served a sample, and asked for only 20 s. So a liar, or a long log, hid that the honest mirrors had lost some.
At 30 million changes, `recover` also ran silently for 31 s after writes resumed.

**Cause.** A probe was a request for each tile, and the node decoded the tile's whole block for each: eight times the work, and 16 round trips a chunk. That was too slow to ask twice, or about everything.

**Fix.** `/log/tile/held/N` has a node check one block. It costs the node what a bundle does, so it opens no new flood. A chunk counts as held if two nodes say so, or one that no other denies. Otherwise it is downloaded and hashed.
A plain audit asks about every chunk, and both commands print their progress. Only the search before a fence is still hurried, and a whole one follows it. If that takes over 5 s, `recover` prints its final guide meanwhile.

**An option that lost.** A digest under a nonce would prove possession, but the audit would hash all of its own copy each time. A liar can also delete the chunk a moment later.

**Tests.** `TestOneNodesWordDoesNotHideThatOnlyTheOwnCopyHasAChunk`, seen failing. `TestSlowNodesDoNotDragOutTheSearchForWhatIsOnlyKept` now counts blocks, with the same time for a chunk, and its far node has two near ones.
`TestWhatOnlyTheOwnCopyHoldsIsReportedAndIsInTheSeedFromTheStart` could fail on a starved machine. It now excuses the early seed if the recovery said that it ran out of time, and always checks the final one.

`TestTheFinalGuideNeedNotWaitForTheLastSearchOfTheSources` covers only the order of the steps. The early guide was seen in `bench recover`.

**Gain.** At 5 million changes the last pass took about 8 s, against 16 s in 0.12.0, though it now asks two nodes. That is one run of each, on shared cores. It is still far from 0.11.0, which asked nobody.

**Cost.** Two nodes hash the whole log for each plain audit, which will take minutes at full size, and longer with distant nodes or those of 0.12.0. That was not measured. An audit whose only nodes are static servers downloads the log.
If only a liar answers, or two do, the loss is still hidden.
