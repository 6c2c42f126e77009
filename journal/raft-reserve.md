# Erasing from the Raft log of a full disk

## The problem

A round's documents stay in `raft/wal` until that file is rewritten, and a rewrite needs room for a second copy. Up to 0.14.0 a full replica deleted the
file instead. That was safe only while a majority went on without it, so [a full majority kept erased data](bugs/second-two-full-replicas-keep-erased-data.md).
The deletion also bred bugs of its own: the replica [took the data back](bugs/vault-full-replica-takes-erased-data-back.md), [could not rejoin](bugs/snap-cramped-replica-deletes-its-log-and-cannot-rejoin.md),
and [deleted a saved change](bugs/redo-full-followers-delete-a-saved-change.md). Each fix added a guess about the peers' health.

## Options

| Option | Outcome |
|---|---|
| Overwrite the document in place | Built before, in 44539db3, and [taken out](bugs/wal-blanking-on-btrfs-loses-a-saved-change.md). A torn block ends the log there, with all later rounds. Mending that takes a new format. |
| Delete a log whose rounds are all in the archive | Not built. The replica whose archive is full is the one that lacks them. |
| Keep room for the rewrite | Chosen. The missing fact was not the peers' health, but that the log could grow past what could be rewritten. |

## The design

`raft/wal.reserve` is a file with no data, to which `fallocate` gives as much room as the log has, and 64 KiB more. The log grows only after its reserve has. A rewrite goes
into the reserve, and the two files then swap names in one step. The old log is zeroed with its room kept, and is the next reserve. So the format stays as it was, and a rewrite is still atomic.

The first version renamed the reserve, and took the old log's freed room again. But whoever filled the disk is still writing, and a full replica rewrites at each attempt to rejoin, every 2 s.
On ext4, beside a writer that kept trying, the room was lost at the first rewrite in 3 runs of 3, and a real replica kept erased data. With the swap, 200 rewrites of 200 succeeded in each of 3 runs.

A fixed reserve was the first thought. The log has no fixed bound while it cannot be compacted, so the reserve follows its size.

Two more things kept erased data in the file:

- A rewrite came only with a compaction or after a start's survey, so it needed peers and a machine that was not waiting. A node now also rewrites the file at each start, and every 30 s, if the log has erased data.
- Only rounds up to the archive's checkpoint were blanked, and a full archive stores none. A full replica already follows the saved log in memory to learn of erasures. Rounds up to that checkpoint are now blanked too, since the mirrors have them.

Gone are the deletion, the minute's wait after it, the peers' claims to be stuck, and the salvaging of documents from a log that is given up. That last served only registries with no mirrors, which now take no writes.

## What it costs

The log takes twice its room all the time, and no longer only during a rewrite. A growing log makes one `fallocate` for each 64 KiB, with no sync.
On a busy machine that added 6 to 11 µs to the mean append of 2 kB, and 0.16 to 0.27 ms to one of 100 kB. The median append with its sync took about 1 ms.

ZFS, and systems other than Linux, set no room aside. A file system that cannot swap names or zero in place, such as tmpfs, frees the room for an instant. A full replica then keeps erased data in its log until it gets room, and logs that its disk is full.
