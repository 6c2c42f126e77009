# An audit believed one node if the rest were down or slow

**Found by** the model that [stopped a slow mirror from dragging out an audit](vault-one-slow-mirror-drags-out-an-audit.md), which wrote it down as a limit.

**How it shows.** The audit's own copy has some old entries, and a node that has lost them says that it has them. If no other node answers in time, the audit reports no damage. The findings on the log itself are right.

**Cause.** Only the entries themselves prove that a node has them, and a probe is the node's word.

**An attempt, given up.** 98c11aef read each chunk for which only one node vouched, and was reverted in 3ce833e9. It caught the liar. It also had every audit download the whole log while one mirror is down and another is far, or if there is only one,
and `TestSlowNodesDoNotDragOutTheSearchForWhatIsOnlyKept` failed. That is an ordinary outage, and an audit is most needed then. The bug takes a liar as well, and a loss at every honest source. `audit --scan` reads them all.

**Fix.** No node's word counts. It hashes the chunk under the audit's nonce, and one that cannot is read. See [asking about the own copy](../asking-about-the-own-copy.md).

**Test.** `TestNoNodesWordHidesThatOnlyTheOwnCopyHasAChunk` has the scene of the test that was expected to fail, and a liar that replays an old proof.
