# Slow shapes, memory and the cache

## The problem

At 20 million changes several [slow shapes](../docs/drill.md#measuring) took more than 0.7 of 0.3.0's time. A full-size
recovery peaked at 11.5 GiB, and a first audit took half as long again as a recovery. Two cores seemed to stand idle for a third of a run.

All figures here are from a Zen 5 virtual machine under a load of 50 to 290, where a timed run got 10 to 28 of the 32 cores.
Whole runs are single ones, and other work landed between them, so shares of a profile say more than their seconds.

## The scan waits for memory

The sums were tuned in benchmarks of their own, where the bins stay in the cache. In a scan, with every core busy, they do not.
So variants took turns chunk by chunk, or span by span, in one scanner over a real segment. These are the median ratios of processor
time for the whole scan, in three processes.

| Change, by itself | Paired |
|---|---|
| Reading a vector's four rows of bins before adding to them | 0.92 to 0.95 |
| Reading each row one round ahead | 0.97 to 0.98 |
| **Reading the rows and multipliers of four vectors at once** | **0.92 to 0.94** |
| The same for sixteen | 0.92 to 0.95 |
| **A deferred batch reuses its pages as they are summed** | **0.96 to 0.99** |
| Pages of 1,024 signatures, not 2,048 | 0.93 to 0.96 |
| **Pages of 512** | **0.87 to 0.95** |
| Pages of 512 and of 256, against 1,024 | 0.99 to 1.05; 0.95 to 1.04 |
| The same with AVX2 | 0.94 to 0.99; 0.96 to 1.04 |

[Earlier](sums.md) we found that reading the bins ahead gained nothing, even beside 256 KB of other traffic. That was too little traffic, and a
shared third-level cache that was not under pressure. On a core alone, the smaller pages cost two more inversions for each 512 signatures: about 10 ns each signature, by count.

| Share of a standard recovery's processor time, before the smaller pages | | What is left |
|---|---|---|
| SHA-256 | 13% | Near its [floor](scan.md) |
| Σ zR | 11%, of which 5 wait for the bins | Go has no prefetch instruction |
| Decoding with hints | 9% | Points go to bytes and back, for about 2% |
| Columns; Zstandard | 8%; 6% | |
| Finding keys and their lines; their terms | 5%; 5% | A dictionary's word numbers might save 2% |
| Weighing s and h | 3% | s could go through the bins, for about 1% |
| Records | 20% | Cache misses, and effects that every shard follows |

## Memory

A scanner held about 150 MB, with its chunks. At 60 million changes the kernel spent up to a sixth of the processor time on giving those pages.

| Step | Peak GiB at 60 million changes |
|---|---|
| Before | 4.9 |
| A deferred batch forgets its signatures, and each batch's lines take only what they need | 3.75, with the holdings' new form |
| A chunk's lists are sized by the chunk before, and a heap past 2 GiB is collected when it has grown by a fifth | 3.4 to 3.5 |
| With 4.4 million records: before; now | 6.4 to 7.0; 5.5 |

A long log makes enough garbage to fill whatever room the collector leaves, and a short one does not. That would explain why
[an earlier trial](stages.md#memory) of a quicker pace, at 60 million changes, showed nothing. The pace has not been measured at 600 million.

Forgetting a scanner's very first batch too saved 7.5 MB each for a moment, but a log with errors everywhere then had 32 chunks read twice. It was taken back.
Shorter spans on short logs were not built: by count they save about as much in fresh pages as they cost in keys' terms.

## The shapes

| Shape | What was slow | Remedy |
|---|---|---|
| `short-lived-keys` | Each shard kept revoked editors until the dictionary changed, and then looked each up twice in cold memory: 7.3 of the shards' 25 s | A cell is freed at once, and the next grant takes it |
| | Each shard decoded and hashed every effect twice | Once: 33 s became 25, at 60 million changes |
| `imported` | One goroutine parsed and hashed the whole import, and each shard then checked all its fields again | Scanners read it, and shards do not check. With 667,000 records the shards' 4.9 s became 1.65. The holdings took 0.44 s for those, and take 0.25 for 3 million. |
| `one-record` | One shard gets every edit | It fetches nothing for a record that it has just had. It is still one core's work. |
| Bad signatures | Small sums of points spent more on joining their lanes than on adding | Below |
| `long-chains`, `second-recovery` | Nothing in the scan: the judge, and the findings | [After the scan](finish.md) |
| Many records | With 4.4 million, eight shards finished 1.7 s after the scan | A shard for every three cores, not four: 0.3 s |

| Seconds, in turn with 0.3.0 on the same history | Changes | Now | 0.3.0 | Ratio |
|---|---|---|---|---|
| `standard` | 60 million | 7.0 | 13.1 | 0.53 |
| `short-lived-keys`, before and after the effects were decoded once | 60 million | 12.2; 12.3 | 17.6; 21.9 | 0.69; 0.56 |
| `imported` | 45 million | 9.4, 10.4 | 14.1, 15.2 | 0.67, 0.68 |
| `long-chains` | 20 million | 4.9 | 8.2 | 0.60 |
| `bad-signatures-thin`, before the new search | 16 million | 3.6 | 5.6 | 0.65 |

Following the effects is still 13% of `short-lived-keys`. One table of editors for all shards, with the indexes between which each
holds, would remove that. It was not built, since shards would read it while it is written.

### The search

A group's weights were random numbers of 7 bits, and its ranked sum had 14. Now the weights are the ranks from 1 up, shuffled, with random signs.
Running sums then give the plain and the ranked sum together, in two additions a point, and eight pieces of lists take a lane each.
A group's halves must each be summed, where one used to follow from the other. Errors that were made to cancel pass a group of n about once in 4n times, where
they passed once in 127. That costs only another search, and the sum that accepts signatures is unchanged.

| Processor ns a change for a whole scan, 0.3% bad, side by side | AVX-512 | AVX2 | Plain build |
|---|---|---|---|
| Before | 2,287 | 3,622 | 4,779 |
| Now | 2,060 | 3,338 | 4,724 |

The first version was slower than the old one (2,660 against 2,383). It read each scalar ahead when it gathered the points, and they were gone from the cache before they were used.

## Waypoints

Each waypoint ended the replay, and the next part began by taking that state apart again, for 3.7 s with 4.4 million records.
Now the replay pauses while the state is built, and goes on with the same tables and shards. Such an audit took 22.4 s, and takes 14.1, with the
further shards. A recovery takes about 10 until its seed is ready. Scanners [run on](cold-recovery.md) during the pause only where their chunks and the trie fit in memory together.

## Two cores

The cores were not idle. `taskset` also confines the drill's other processes: the three mirrors' checks of their own archives took a quarter of a core,
and the drill's poll for the seed 0.07. Witnesses and new replicas take some seconds at each end. Two scanners now take whole segments as spans, since memory is no object for so few.
