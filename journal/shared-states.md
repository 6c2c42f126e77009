# One state on disk, and differences from it

## The problem

After an incident with a ruling, each party's directory held five states: two waypoints, the place where the ruling begins, the head, and the head without the ruling. Each took 278 MB with a million records, so 5.5 GB with 20 million.
A replay builds each into an unnamed file first, and saving copies it. That is 28 GB at rest and an estimated 45 at the peak, on a trustee's laptop. Four such parties did not fit the disk on which the [whole incident](incident-benchmark.md) was to run.

## Options

Each was measured on the saved states of one trustee, with a million records and 10 million changes, on one core. A state has 48,000 stored nodes, with 267 MB of pairs.

| Option | What is left of a state | Cost |
|---|---|---|
| S2 on each stored node | 76% | 0.4 s to write, 3 µs a read |
| Zstandard on each | 68% | 5 s, and 12 µs |
| Share stored nodes with the same hash: the head with and without the ruling | 0.06% | None |
| The same, 2% of the log apart; 6% | 95%; 98% | |
| Keep the pairs that differ: 2% apart; 6%; 25% | 17%; 40%; 81% | A merge at each read |
| The same, less their common beginnings and ends | 11%; 27%; 61% | |
| S2, with the earlier node's pairs as the dictionary (e9d541ed) | 5%; 12%; 31% | 0.6 s to write, and 32 KiB of garbage a node. A read takes a second system call, and 2 µs. |
| **Copies from the earlier node's pairs, and new bytes** | About the same | No garbage |

The first guess was a store of nodes by their hash. But a node has 20 records, and 2% of the log edits 15% of all pairs, so nearly every node differs. An edit changes one field and two stamps, so nearly no byte does.

## The design

A waypoint whose state does not fit in memory is built straight into a file, the reference. Every later state of that replay, and of those that go on from it, is a delta from it, node by node. So are the shards' bases. Saving one copies only its differences and its index.
There is no chain: a node needs one extent of the reference, and both parts have a checksum. Any extent gives the right pairs, so the nearest is only a hint, and a damaged one is passed over.

- A reference is never changed. It goes when no saved state names it.
- Once it spares under half, the next save writes a new one. So does the first save of an earlier release's progress.
- Above 1 GiB a cold audit keeps only its later waypoint, at a sixteenth from the end. A reference at a quarter would make each other state three times as large, and a second reference costs a whole state. The price: a ruling that reaches further back replays from the founding, though with no signature checked again.
- The saved states now fail together, if their reference is damaged. That costs a cold audit.

## Result

With 20 million records, an audit of the first 62 million entries and then a ruling left 5.3 GB in the reference, and 8.1 GB in all, with 0.9 of the log. The peak was 11.3 GB, while the shards' last base and the reference both existed.
In the whole incident a trustee ended with 8.9 GB beside its copy of the log, and peaked at 12.1.

S2 was landed first, and its garbage showed only at full size: 30 GB for each state. See [the whole incident](incident-benchmark.md#at-full-size).

One bug was met on the way. The collector removes a reference that was never named, and did so during the very flush before its naming, since only a closure was still in use.

## Left

- A monitor that began without a reference writes a new one at each save until it is restarted, which is what a save cost before.
- The index of a saved state is 10 bytes a record, and is not shared.
- The seed has a whole state of its own.
