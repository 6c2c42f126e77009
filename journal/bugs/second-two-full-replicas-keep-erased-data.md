# A majority of full replicas keeps erased data in its Raft logs

**Found by** a model acting as tester of [the fix for one nearly full replica](vault-nearly-full-disk-keeps-erased-data.md). An earlier tester had suspected it.

**How it showed.** Just after an erasure, two of three replicas restarted with 250 kB free and logs of 400 kB. The document stayed in both `raft/wal` files. 0.12.0 shows it too.

**Cause.** A replica deletes its log only while the others save without it. With no majority nobody saves, and there is no room to compact.

Another tester saw a replica that rejoined being sent an erased document, from the leader's memory.

**That part is fixed.** A saved round with an erased document gives way to a *blank* of the same length: a round from size 0, which every release skips. A replica that lacks the real round fetches it as saved history. Raft's store blanks all that it sends or rewrites, snapshots included. Only rounds up to the archive's stored checkpoint are blanked.

Zeroing only the document was rejected on paper: a follower that got such a round would stop, and blame the leader. Deleting the logs could lose a round that has votes.

**Test.** `TestAReplicaThatRejoinsIsNotSentAnErasedDocument`.

**The rest** stayed open until 0.15.0. A fix failed: in 44539db3 a full replica overwrote its file in place, which [could lose a saved change](wal-blanking-on-btrfs-loses-a-saved-change.md). Now each log [keeps room for its own rewrite](../raft-reserve.md), and none is deleted for an erasure.

**Tests.** `TestAFullMajorityKeepsNoErasedData`, `TestErasedDataLeavesTheLogOfANodeWhosePeersAreDown`.
