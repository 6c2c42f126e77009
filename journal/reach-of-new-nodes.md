# What a recovery hands on: the reach of the new nodes

Five bugs had one cause. A recovery took "this run read it somewhere" for "the new nodes can get it", and made exceptions in three places: with no mirrors, after documents were unread, and after chunks were skipped.

The missing fact is which sources the new nodes read for themselves. `readReach`, in internal/incident/recovery/reach.go, decides that from the seed and the record, whatever sources a run has.

| In reach | Out of reach |
|---|---|
| The seed, and the directories that it lists | The own copy, a worker's disk, and a directory that only a later run gives |
| The new epoch's mirrors, and dropped ones that the seed lists and that took the record | Any other URL, such as an old replica's |

Documents and whole chunks that are only out of reach go into the seed once writes have resumed. A document that the check saw, but that the seed failed to get, counts as unread.

**Cost.** None if every source is in reach. Otherwise the reachable ones are read once more for documents, which may mean a download of all from a mirror. That was not measured at full size.

**A test was replaced.** `TestWhatALateNodeHoldsIsNotPutInTheSeed` relied for good on a node that is no mirror. It now does so only until writes resume, and `TestWhatALateMirrorHoldsIsNotPutInTheSeed` has its second half.

**A slip.** The first version lost the wait for replicas that start on the same machine, with its line in the log. A find's script missed that line.

**Left, and not tried.** A listed directory counts as in reach even if no replica mounts it, but for the documents of a [delivered seed](bugs/seed-delivered-replica-lacks-a-directorys-document.md). Entries are handed on from the own copy, so a chunk for which that had no room, and which only an old replica serves, is not. Once the report is final, a later source adds nothing.
