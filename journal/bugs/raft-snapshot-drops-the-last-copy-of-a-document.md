# A Raft snapshot replaces the last copy of a saved document

**Found** by a model acting as tester of the fixes to replicas, on the real programs. Another model fixed it.

**How it showed.** With no mirrors, one follower had room for a document only in its Raft log, and the other had none. The first was killed, and the others went on for a minute. The leader then lost its disk. The first follower started with room, and the document was gone. If it stayed up, or was away for only 35 s, it stored the document.

**Cause.** After a start, a replica applies only what a leader says is committed. A leader that has compacted twice sends a snapshot, which replaces the log unread.

0.13.0 did not show it in this script. It dropped the round at once, and fetched the document into the freed room, while the leader still had it. [That lost documents too](wal-catch-up-drops-the-last-copy-of-a-document.md).

**Fix.** With no mirrors, a replica stores the documents of its log's saved rounds, except erased ones, before a snapshot, a peer's log or a disagreement replaces that log. It may lack room then, or not yet know what was saved. So it tries once more from memory, after the file is gone and the snapshot is restored. Neither try waits for room or for a peer. With mirrors nothing is stored.

**Cost.** The first try can hold up the replica's acknowledgement of a snapshot for 5 s, on a slow disk. The copy is still given up, with a warning, if both tries find no room. It is also given up if the first stores nothing and the replica stops before the second. To keep the log for longer would keep the replica from following.

**Tests.** `TestMachineSeesCommandsBeforeAndAfterTheyLeaveTheLog`, seen failing, and `TestARaftLogThatIsReplacedStillGivesItsDocuments`. On the real programs the document now survives, also if the follower starts before its peers, and one that was erased meanwhile is not stored. A follower that starts with no room to rewrite its log keeps that log, and stays out of Raft. No test covers a peer's log or a disagreement.
