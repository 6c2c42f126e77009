# A replica that caught up dropped the last copy of a saved document

**Found** by a model acting as tester of the fixes to replicas, on the real programs. 0.13.0 has it.

**How it showed.** With no mirrors, both followers had room for a round in their Raft logs only. They took its entries from the leader, which then lost its disk. Given room, they served the entry, and had lost its document.

**Cause.** A catch-up brings only entries. The round was then skipped as old, and compacted away. It first passed for [a fault of blanking](wal-blanking-on-btrfs-loses-a-saved-change.md).

**Fix.** A skipped round that is in the saved log still gives its documents, except those that the log may erase.

**Test.** `TestARoundThatACatchUpOvertookStillGivesItsDocuments`.
