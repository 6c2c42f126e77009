# Blanking a Raft log in place cut it short, or left erased data

**Found** by a model acting as tester of the fixes to replicas, on the real programs. No release [blanks](second-two-full-replicas-keep-erased-data.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Both followers filled up on btrfs, and the leader lost its disk. With no mirrors, a saved round was gone. | The overwrite ran out of room in mid-block, which ended both logs there. | The old block is first written over itself, where a short write does no harm. | `TestAFileSystemThatCopiesOnWriteGetsNoHalfBlock` |
| After a power cut in mid-block, erased data stayed. | Blanking stops at a bad block. | A start cuts off what it ignores. | `TestAStartDropsWhatFollowsABadBlock` |
| Erased data stayed if the disks had no room for the next checkpoint after the document's. | The round that ends at the stored checkpoint was spared, since a rival can have its size. | The roots are compared. | `TestOnlyAStoredRoundWithAnErasedDocumentIsBlanked` |

**Cost.** Each block is written twice. A first write that fails may use up the last room. ZFS was not tried.
