# A new leader judged transfers by its own clock

**Found by** a model acting as tester of the core, on release 0.5.0.

**How it showed.** A transfer reached a leader between its election and its first quorum. With that replica's clock behind, a lapsed sale was saved. With it ahead, a good one was refused as lapsed.

**Cause.** It is the rest of [the leader's clock](core-leader-clock-logs-lapsed-sale.md). `witnessedNow` fell back on the replica's clock until the first checkpoint was cosigned. Senders hold changes back from such a leader only after 2.5 s without a checkpoint, so any quick election let them through.

**Fix.** A leader admits nothing until it has read the witnesses' clocks. A new change waits for that inside the leader, where it used to wait for the same quorum before it could be sealed. So no write is slower. Turning it away instead would have refused writes in an election that succeeds.

The same mistake was in two more places:

- The reading was only as exact as the round was short. If the witnesses signed and a mirror then took a minute, a wrong clock could be a minute off. Each witness's timestamp is now placed by its own call.
- A pause was dated by the leader's clock. It now takes the witnesses' time. Before the first quorum it cannot, and must not wait, but nothing is decided by that date.

**Test.** `TestNewLeaderJudgesNoTransferByItsOwnClock` and `TestTimeThatARoundWaitedForTheMirrorCounts` in `internal/replica`.
