# A full replica wrote erased data to its Raft log again and again

**Found by** a model acting as tester of the fixes to erasures, backups and audits.

**How it showed.** The document left `raft/wal` and came back every 2 s, until 44 s after its erasure.

**Cause.** Deleting the log freed room, in which the node rejoined. The leader has entries in memory for two compactions, and sent them again.

**Fix.** After such a deletion the node stays out for two compactions, or until it has room for twice that log and 2 MiB.

**Test.** `TestANodeDoesNotTakeErasedDataBackIntoTheRoomThatItFreed` covers only the wait. A script on a full tmpfs failed before, and passes now.

**Cost.** It can stay out for a minute in which the freed room would have served. A node that gets room sooner, or is full by a quota, can still be sent the document until the leader has compacted twice.
