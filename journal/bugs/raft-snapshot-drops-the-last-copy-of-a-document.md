# A Raft snapshot replaces the last copy of a saved document

**Found** by a model acting as tester of the fixes to replicas, on the real programs. **Open:** `TestKnownIssueASnapshotDropsTheLastCopyOfADocument`.

**How it showed.** With no mirrors, one follower had room for a document only in its Raft log, and the other had none. The first was killed, and the others went on for a minute. The leader then lost its disk. The first follower started with room, and the document was gone. If it stayed up, or was away for only 35 s, it stored the document.

**Cause.** After a start, a replica applies only what a leader says is committed. A leader that has compacted twice sends a snapshot, which replaces the log unread.

0.13.0 did not show it in this script. It dropped the round at once, and fetched the document into the freed room, while the leader still had it. [That lost documents too](wal-catch-up-drops-the-last-copy-of-a-document.md).

**Not tried:** storing the documents of saved rounds before a log is replaced. A replica that starts may not know yet which rounds were saved, and waiting for room there would keep it from voting.
