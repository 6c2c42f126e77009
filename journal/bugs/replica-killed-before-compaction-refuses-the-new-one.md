# A replica that was killed before it compacted a replacement refused the new replica

**Found by** a model acting as tester of the nodes, as a lead. The model that fixed it reproduced it with three nodes of package `consensus`, on real sockets.

**How it showed.** A replica applied a replacement, stored one more command and was killed. With the third replica down, it and the new one were a majority, and never elected a leader.

**Cause.** A start knows only the replacements in its snapshot, and applies later entries only under a leader. It ignored the new replica's list, because that replica's log was shorter than its own.
The snapshot also came after the reply, so a replacement could be called done while no disk would start with it.

**Fix.** A list from a shorter log counts if its position is in the replica's own log, since it then cannot be from a lost history. The snapshot is written before the replacement counts as applied.

**What it does not cover.** If the leader is lost for good before any follower has heard of the commit, a majority of the old replicas must return. Nobody else knows that the replacement stands.

**Test.** `TestNodeKilledBeforeItCompactedAReplacementLetsTheNewReplicaIn` and `TestAReplacementIsCalledDoneOnlyOnceARestartWouldKnowIt`.
