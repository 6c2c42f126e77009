# The state is its own Merkle trie

## The problem

One structure has to give lock-free reads, a root after every batch, proofs of the most specific
match and of absence, and a parallel build at the end of a replay, for 4M records in 3 GiB.

## Choices

- **Pointers and copy-on-write, not an arena.** An arena without pointers would cost the collector
  nothing, but readers without locks would then need their own reclamation. It was not built. With
  80-byte nodes and one pointer-free string for each value, 4M records take 1,848 MiB and a full
  collection takes 0.2 s on 32 cores, which seemed a fair price for less code.
- **A flag, not an owner number.** A transaction writes in place any node that is not marked shared,
  and `Commit` marks the nodes it made. Nothing can wrap around, and the node stays at 80 bytes.
- **Holdings and records share a node**, at their longest covering prefix. Separate spaces would put
  two 20-level paths in each proof.
- **The proof is the reply.** The verifier parses it into the same nodes and runs the prover's query,
  so no answer travels beside its proof to disagree with it. Surplus parts are rejected too, which lets
  a test demand that every other byte string fails.
- **Indexes are followed, not believed.** A holder's list of holdings proves each holding's path. A
  hostile root could otherwise list one number under two holders.

## Measurements

`go test ./state -run - -bench State -records N`, with uniformly random keys, so caches help little.
The machine was shared, and repeats differed by up to 1.5 times.

| | First version (0d6e619) | Now |
|---|---|---|
| 125,000 records, 2 cores, two runs each: prove | 3.8, 3.0 µs | 3.3, 3.6 µs |
| verify | 13.3, 14.5 µs | 10.3, 11.1 µs |
| edit with a root every 6 | 10.8, 16.5 µs | 8.7, 9.4 µs |
| 4M records, 32 cores: prove | 10.9 µs | 10.2 µs |
| verify | 37.7 µs | 17.3 µs |
| edit with a root every 6 | 20.8 µs | 15.9 µs |

Three things changed together: the verifier reuses its memory (8.2 KB a proof became 2.4 KB), a record
change finds its holding on a plain path and not by a checked walk, and sibling hashes are fetched
together. The last did nothing measurable for proofs.

The aims were 3 µs to prove, 8 µs to verify and 4 µs an edit, and all three were missed at 4M records.
The guess that SHA-256 would dominate was wrong. A node's hash takes 137 ns, about 3 µs a path. Most of
the rest of the profile is the loads that walk the path. Asking the kernel to collapse the heap into
huge pages failed after 8 s and left proofs at 8 to 9 µs, so it says nothing either way. A wider
in-memory node would cut the misses, and is the next thing to try.

A proof is 1.5 to 1.8 KB, not the 1.3 KB aimed at: two paths of hashes, and two records of 220 bytes.

## Packs

The collector's price turned out to be the replica's capacity: at 300,000 lookups a second, marking twelve
million objects took 0.35 s of every 3.5, and the replica fell behind (see [serving](serving.md)). So a commit now
copies each changed subtree of up to 16 KiB into one allocation that the collector does not scan.

| Option | Result |
|---|---|
| One arena for the loaded state, and ordinary nodes for later changes | Not built. It is as good only until the records have been edited, and then holds both. |
| Packs of 8 KiB (1a97c61) | Marking under that load took 35 to 100 ms, against 325 to 375. |
| Packs of 16 KiB | 14 to 59 ms. **Kept.** A changed key copies about 13 KB. |
| Fetching sibling hashes during the walk, not after it | A proof took 6.8 µs, against 7.6 (medians of 15, shared Zen 5). |
| Also reading a pack's first third on entering it | 6.2 µs. **Kept.** |

Packs need no reclamation of their own, since a pointer to any part keeps the whole alive. The live heap
at 4M records is about the same as before, 1.6 GiB.

### Smaller packs

A new replica of 20 million records peaked at 11.8 GiB, against a limit of 11. **The guess that taking its seed cost the difference was wrong.** The estimate of 9 GiB came from `populate`, whose records are shorter.
A generated record takes 278 bytes in the file and took 533 on the heap, so the state alone was 9.9 GiB. Of those bytes, 160 were two nodes, 32 the value's hash, and 35 the allocator's rounding.

| Change | Gain by itself | At 20 million, by arithmetic |
|---|---|---|
| A packed node has offsets for pointers, and takes 54 bytes, not 80 | 52 bytes a record | 1.0 GiB |
| A packed leaf of up to 1 KiB lacks its value's hash | 32 bytes | 0.6 GiB |
| Both, with less rounding, measured at 100,000 and at 2 million records | From 533 bytes to 434 | 1.8 GiB |
| 512 MiB for garbage, not 1 GiB | Not measured. Above 1.7 GiB, collections come up to twice as often. | 0.5 GiB |
| A node that fills its archive reads 24 chunks ahead, not 88 on 32 cores | The heap beside the state fell from 590 MiB to 520, on a log of only 42 chunks | About 0.5 GiB |
| A waiting replica drops the state that it held before a fetch copies the packs | Not measured: about 10 kB for each key that differs, up to a second state | Little, unless it was prepared long ago |
| Not taken: keep only the pairs, in memory, and make a pack when it is read, as an audit does | From 751 MiB to 537 at 2 million records | 2.1 GiB more |

The last is the only one that comes near 6 GiB. But under Zipf's law it took 14.2, 13.6 and 14.3 µs to prove a key, against 3.3, 3.3 and 2.5, and every edit would leave a pack behind until something folded it again.

In turn on one core of a busy machine, with 300,000 records, a proof took 3.4, 3.0 and 2.9 µs against 3.9, 3.5 and 3.1 before. An edit took 8.5, 9.5 and 7.6 against 7.6, 8.5 and 8.2.
A load took 102, 145, 136, 139 and 143 ms against 105, 144, 119, 134 and 118. At first an edit hashed and copied the value that it was about to replace, for 270 bytes more garbage.

## Departures from the design

The design says that of overlapping assignments "the smallest, then the lowest, is the most specific",
but not what the size of a split record is. By its pieces, editing one address of a /16 would make it
more specific than a /24 inside it. By its name, the /24 that is left of a /16 would lose to a /20
created around it, which admission allows. So size is that of the unbroken run of live pieces.

## Why no number can be shown with two holders

Two holdings that share a number both lie on that number's path, and
the deeper cannot be reached without passing the other.
