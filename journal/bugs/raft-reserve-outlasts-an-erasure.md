# Erased data can outlast its erasure beside a replica's Raft log (partly open)

**Found by** models that tested release 0.15.0, by reading. The manual had part of it as a limit.

**How it shows.** A rewrite of `raft/wal` swaps it with [its reserve](../raft-reserve.md), and zeroes the old version. A loss of power could bring that back until the next start, so for good on a disk that was then put aside.
And a full replica with no reserve cannot rewrite its log at all: on ZFS, off Linux, or if it was upgraded when already full.

**Cause.** The zeroing was not flushed. A rewrite that is safe against a crash needs room for a second copy.

**Fix.** The zeroing is flushed. The rest is open. Both ways to do without room were built before, and each lost a saved change: [to overwrite in place](wal-blanking-on-btrfs-loses-a-saved-change.md), and [to delete the log](redo-full-followers-delete-a-saved-change.md).
A reserve of written zeros was not tried. It would not help a replica that is full already, or a file system that copies on write.

**Test.** `TestClearingAReserveIsFlushed`, seen failing, counts the flush and cuts no power. `TestKnownIssueAFileWithNoReserveKeepsItsDataOnAFullDisk` shows the rest.

**Cost.** One more flush for each rewrite of the Raft log.
