# Huge chunks

**Problem.** A chunk is the unit of proving, replaying and sealing, and the log key can make one 4 GiB. Everything that handled a chunk took a list
of all its entries: the stitching reader, the seed, a node's sealing, cutting, catching up and repairing, and a backup's check.

| Option | Why not |
|---|---|
| Smaller chunks, or a limit on a chunk's bytes | A change of format, and witnessed entries cannot be refused. |
| Keep the list, and point it into a mapped file | No caller would change. But the collector does not see such slices, so the file could never safely be unmapped, and a node runs for months. |
| Copy the proven entries to a scratch file | Needs 4 GiB of disk in every reader, and the same changes to callers. |
| **Keep the leaf hashes, and read each block again** | Chosen. |

Only the last was built.

**Design.** `segment.Unheld` goes with a list of entries in which some are nil. It has their leaf hashes, 2 MiB at most, and a way to ask the copies.
`Fill` reads one block and takes an entry only if it has its hash, from whichever copy. So what is used is still what was proven, and a copy that
changes in between gives an error, never a hole. A nil `Unheld` stands for nothing, so a chunk of up to 128 MiB is read once, as before.

A replay's `Reader` may return only one block of a huge chunk. A segment has a chunk's new words before its blocks, and those are known only at the end.
So the writer puts the blocks in the file as it goes, and then moves them up. The bytes are the same as before.

The bound is a block, 128 MiB at most, times the few copies that decoding and encoding take. A tile would need another format.

**Costs.**

- Each use of a huge chunk reads it again, where one that was in memory served them all. A node that refills one reads it four times, and not twice.
- A huge chunk that was pieced together is not kept in `stitched/`, so the seed pieces it again from the sources.
- Workers give a replay back to the coordinator at a chunk of 128 MiB, and not 512.

**Measured.** Real processes on five busy cores, one run each, with random entries at one mirror and the other empty. Peak resident MiB:

| Chunk | `recover` | `explain` | `verify --log` | The mirrors | A new replica |
|---|---|---|---|---|---|
| 1 GiB, sealed, in entries of 16 KiB | 686 | 472 | 505 | 600; 438 | 678 |
| 2 GiB, sealed, in entries of 32 KiB, with a worker, which took 302 | 895 | 659 | 584 | 1,146; 312 | |
| 1.5 GiB, in a tail, in entries of 64 KiB | 882 | 1,501 | 573 | 843; 402 | 283 |
| 256 MiB, which the recovery's record fills | 1,031 | 1,373 | 460 | 162; 437 | 496 |

Chunks of the full 4 GiB were not run, for want of disk. The third row has blocks of the largest size, which is what the memory depends on.
