# Two full followers deleted the Raft logs that the leader depended on

**Found** by a model acting as tester of the repairs to replicas, on the real programs, from an earlier tester's lead.

**How it showed.** With no mirrors, both followers had room for a round in their Raft logs only, just after an erasure. Both deleted those logs. The leader then lost its disk, and with it the only copy of a saved document. 0.13.0 has the same test in its code, but kept its logs in three runs, and lost the document [another way](wal-catch-up-drops-the-last-copy-of-a-document.md).

**Cause.** One serving peer passed for proof that the others save without this replica. But the leader served only since the two still acknowledged its rounds.

**Fix.** A replica deletes its log only while a majority of all replicas, not counting itself, serve and are not stuck. A peer now says if it is out of Raft or cannot apply a command, since one that only catches up serves too. Earlier releases do not say so, and count if they serve.

**Cost.** A full replica also keeps erased data in its log while it is needed for a majority because others are down. That is part of [the open bug](second-two-full-replicas-keep-erased-data.md).

**Tests.** `TestReplicaThatCannotStoreAnErasureCarriesItOut`, seen failing without the count, and `TestAReplicaThatCannotApplyACommandTellsItsPeers`.
