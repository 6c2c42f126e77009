# A replica with a full disk served and kept an erased document

**Found by** a model acting as tester of operations.

**How it showed.** One replica's disk filled, and a member then erased its personal data. That replica went on serving it, and kept it in a pack and in `raft/wal`.

**Cause.** A full disk excuses a replica's lag, so that lookups go on. Documents went by the same rule, and so by a state that lacked the erasure. The replica learned of an erasure only by storing it, and cleared its Raft log only by writing another.

**The first fix** was half. A replica that lags a current peer by 5 s serves no documents, whatever its disk. It still kept them, and served them again with no peer in reach.

**Fix.** While its disk is full and a peer is current, a replica follows the saved log in memory. It executes the entries on a copy of its state, and checks that they hash to the cosigned checkpoint, so a peer's word deletes nothing.
It blanks what that state erases, which needs no room. If its Raft log names an erased document, it deletes that file and rejoins as after a lost disk, which every start allows for.

**Options that lost.** A reserve of disk only puts the fault off. Deleting the Raft log at every failed write could lose an open round if all disks fill together.

**Tests.** `TestALaggingReplicaLeavesReadsOnlyToCurrentPeersInReach` and `TestReplicaThatCannotStoreAnErasureCarriesItOut`. The second calls the new code, with no full disk. The script, on a full tmpfs, failed before and passes now.

**Cost.** Such a replica does a follower's work, and keeps in memory both its served state and what has changed since. One that is restarted on the full disk erases only once it has loaded its state.
