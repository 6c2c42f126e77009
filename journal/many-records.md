# Many records

## Problem

A real registry has about 10 changes a record, where the standard history has 150. With 1 million records `recover` took 2.2 GiB, and 3 under a ruling.
A record of 250 bytes was held three times: in its shard, in the builder, and in the trie. A ruling doubled that. So 20 million records needed
a large server, and a trustee has 12 GiB.

Unless it says otherwise, a figure is from one run on a shared Zen 5 machine, with 8 threads. Processor times there differ by a fifth between runs, and wall times say little.
"5M" is `generate --changes 50000000 --records 5000000 --holders 30000`, whose snapshot has 1.3 GB. "1M" is a fifth of that.

## Who owns a prefix

The plan was to give each shard some ranges of keys for the whole replay. Their boundaries must then be chosen before the log is read, from a
snapshot or a sample, and an intruder chooses both. A range with few records can also have most of the traffic.

| Option | Outcome |
|---|---|
| Ranges for the whole replay | Not built, for those reasons |
| **Apply changes by a secret hash, as before, and divide by key only to build** (e1bb8166) | **Chosen.** The cuts come from a sample of the very records that are divided, and are whole keys, so no data can unbalance them. Sorting the references takes 80 ns a record. |
| Have workers hash intervals too, after a second shuffle | Not built. Sorting and hashing take 0.9 µs a record, and the coordinator would still have to receive, unpack and write every byte. |

An interval has about 2,000 records. One core copies them out of the shards, sorts and hashes them, and stores them, all within its cache.

## A trie that is not in memory

Whatever uses a replay's result wants a root, a snapshot and a few thousand keys. A type of its own for that would have needed a second version of every reader, and of the tail.
So the trie got one more kind of node. In the place of a pack it has the pack's key and hash, and where its pairs lie, in the snapshot's encoding.
A walk that gets there builds the pack, which a weak pointer keeps until the next collection. Writing a snapshot copies the bytes. At 5M the state keeps about 0.4 GiB, half of it the first 192 MiB of pairs.

Shards lie over such a state, and take a bucket from it when a change names it. When the heap nears its limit they write a new one and start empty.
That makes no cut and prunes nothing, so the [counted cost](wide-changes.md) stays the same on every machine, and the shards need not be at one chunk.
Letting the system page a mapped arena was not tried: every edit would dirty a page.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| Intervals and stored nodes, and chains in place of a map of ragged names (e1bb8166) | Peak at 1M | 2,250 MiB | 1,785 MiB |
| The chains alone | Their processor time at 1M | 1.9 s | 0.5 s |
| Edits are applied at once, and a record's place has 32 bytes, not 64 (9761b89f) | Shards and build, for 12M changes of 0.5M records | 5.2 s | 4.5 s |
| | The tables at 5M | 670 MB | 230 MB |
| The scan gives imported records to their shards (22f68551) | Not timed by itself. With workers, an import no longer crosses the coordinator's link. | | |
| Pages of one size of block, which are emptied for other sizes (f0e0f147) | The arenas at 5M | 1,975 MB | 1,334 MB |
| Pairs go to disk after 192 MiB (the same) | The heap once the state is built, at 5M | 1,810 MiB | 714 MiB |
| The last four together | Peak at 5M | 6,333 MiB | 4,044 MiB |

## Wrong guesses

- **That pending edits were the waste.** They took about 160 bytes a record, but without them the arena shrank by only a tenth. Records grow, and each left a
  trail of blocks that no other record was small enough to want.
- **That an edit through the rules would take 80 ns.** It took 240, nearly half of it in varints, which made the shards slower than before (5.7 s against about 4). `rules/edit_quick.go` decodes only
  the first number of each stamp, and brought them to 4.0 s. With 150 changes a record, pending edits may still be a little quicker: at 100M changes on 32 cores the two designs
  took 300 to 312 s and 286 to 318 s of processor time.
- **That two fifths of the memory for the shards would leave enough.** Under a limit of 3 GiB, 5M on 4 cores and under a ruling peaked at 3.4 GiB, since the rest of the heap was 1.8 GiB. The shards now go by the whole live heap (97bb3c61), and the same run peaked at 3.0 GiB. It took 784 s of processor time, where one with no limit and no ruling takes about 130.
- **That a record from the base would take 1 or 2 µs.** It takes 5, in the walk and in copying 5 kB from the page cache. So shards that have room, and will need a sixth of the records, load them all in one pass.

## Result

| 5M on 8 cores of a quiet machine, in turn | Seconds to the first update | Processor time of `recover` | Its peak, MiB |
|---|---|---|---|
| 0.7.0 | 43.8, 37.0, 37.5 | 229, 192, 195 | 9,020 to 9,035 |
| 092ed15e | 31.3, 27.6, 28.6 | 184, 161, 168 | 4,005 to 4,144 |
| That, with spans of 4 chunks and a collection at 10% growth (not kept) | 30.4, 29.5 | 174, 175 | 3,835 |

So it takes 0.76 of the time and 4.0 GiB, where the aims were 0.7 and 3.5. Twenty million records were not run.
A replica or a follower that replays its log builds the whole trie in memory as before, since it will answer lookups from it.

## A second pass

At 5M the live heap was 3.5 GiB: 1.6 for records, 0.4 for holdings, and 1.4 for the scan and its sources, and the collector added a fifth.
"Half" is 5M with 25 million changes, of whose 75 s of processor time the scan took 34, the shards 17, building the state 6.5 and the collector 6.

So dividing by key is not the limit. Shards that owned prefixes would spare only the sorting and copying before a build, which is 2.4 s of those 75, and their copies of the titles, 1.4 s.
With 11 shards on the standard history, the busiest took 1.15 times the mean. The scan alone is about half of the work, so no change to the shards can halve the time.

| Change | Measured on | Before | After |
|---|---|---|---|
| Titles lie in pages, and a record names one by a number (b0150317) | The collector's processor time at half, two runs | 6.1, 5.4 s | 0.9, 0.8 s |
| That, with blocks of 16 bytes and less garbage in an import (c322d801) | Peak at half | 3,876, 4,008 MiB | 3,708, 3,898 |
| Collecting at 6% growth (438a8709), which takes 1 s more | The same | 3,708, 3,898 | 3,605, 3,649 |
| Ragged names chained through their records, and 4% (da1b3c68) | Not measured by itself; 130 MB by arithmetic | | |
| A chunk's misses in the base are read in key order, on 16 goroutines | `recover` of 2 million records in 1,500 MiB on 4 threads | 34.7 s; 48 s in the shards | 24.8 s; 38 s |
| A state's holdings are skimmed on all cores | Not timed after. Before, every pack was built and hashed on one core. | 17 s at 20 million | |

To hide the records' pointers from the collector, as the trie's packs do, was not built: one title freed too early would give a wrong verdict in silence.

5M itself was not run again: the quiet machine had not written that history after the 390 s that we allowed. So neither 0.7 of the time nor 3.5 GiB is shown.
At 1M, on the shared machine and in turn, 2836b1e2 took 3.3, 4.0 and 3.8 s to the first update, and 0.7.0 took 5.5, 4.5 and 5.1.

## What is left

An import is two fifths of the time at half, and uses about 4.5 of 8 cores: its holdings take 0.9 s on one, and its records then wait for three shards. The scan's chunks and signatures
hold 0.9 GB, and each cut in those costs over 2% of the time. For 2 GiB the records must go to disk, which `GOMEMLIMIT` does at two or three times the processor time.
