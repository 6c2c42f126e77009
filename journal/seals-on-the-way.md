# Seals on the way

## Problem

0.9.0 [checked seals](seals.md) in a second replay, which needed 1.3 kB of memory for each record. With less it took turns on one core, and still passed its limit by 16%.
So a plain audit left a long log's seals unchecked, and 20 million records could not be checked on a trustee's 12 GiB.

Unless it says otherwise, a figure is from one run on a shared Zen 5 machine, with 8 threads. Its load was 30 to 150, and processor times there differ by a fifth between runs.
"2M" is `generate --changes 12000000 --records 2000000 --holders 12000`, and "8M" is the standard history of 8 million changes. Every run on one history found the same false seals.

## Where the memory went

At 2M with no limit, 3.8 GB was live. The records had 0.7 and their names 0.2, the tree 0.45, and the scan's chunks 0.55. The surprise was 0.85 GB in two `sync.Pool`s:
each pooled history had in time grown as long as the root's, and each list of writes as long as an import's. A turn could free none of that.

| Option | Outcome |
|---|---|
| Pass over the log once for each range of keys | Not built. It reads the log many times, or spills 50 bytes for each write. |
| Map the tables into a file, and let the system page | Not built. Every edit dirties a page, and a read error is a signal. |
| Let the tree of hashes open the stored nodes of a state | Not built. A window touches two fifths of them at 20 million records, and each must be hashed again. |
| **The shards lie over a base, as in any replay, and the tree is in pages that go to disk** (d94f0dda) | **Chosen** |

A sealing shard needs two more things of its base: the names under a sale, which it skims, and the tombstones that expire, which the state lists.
A page has up to 512 nodes of 48 bytes with no pointers. A leaf keeps only its value's hash, which costs one more block for each write, and makes it 110 bytes a key, not 190.

| `audit` of 2M on 4 threads, with `GOMEMLIMIT=2GiB` | Peak, MiB | Processor time |
|---|---|---|
| `--scan`, d94f0dda | 2,049 | 355 s |
| With a tenth of the limit spare, and [quicker misses](many-records.md#a-second-pass) (c7a86c6d) | 1,853 | 218 s |
| Under a ruling that reaches back by half (d7806249) | 2,295 | 708 s |
| That, once the tail up to the first voided change is stored (fcacfda6) | 1,854 | 528 s |

One chunk on the trie had left 300 MB of opened nodes. Any tail now stores those when the heap passes its room, which also bounds the monitor.
Under 1,200 MiB, d94f0dda peaked at 1,435: the scan's buffers and the holdings cannot go to disk. That limit was not tried again.

## One replay, not two

Until a ruling that the replicas did not know reaches into the log, the audit's own replay has the very states that they should have sealed. So its shards give the writes (01b2b1fc).
Only the entries from a ruling's reach to its recovery need a replay of their own. That starts from a waypoint if there is one, and is now tried in tables before the trie takes it on one core.
A replay on workers checked none on its way until [0.11.0](seals-on-workers.md).

Sealing makes each cut at once, which an intruder can make slow. So past 1 GiB of records read in a chunk, a shard drops its sealer and goes on as in any replay.

## Costly seals

A bucket is one value, so n seals over a crowd of n records cost n × n in any design.

| Option | Outcome |
|---|---|
| Stop every check at a bound | No. An earlier bound [hid a false seal behind honest sales](bugs/honest-sales-hide-a-false-seal.md). |
| Hash a crowd only now and then, and pass over the seals between | No. An intruder needs only one of those. |
| **A plain audit stops at the bound, and says that it has not finished. A scan goes on past it only while the seals are true.** | **Chosen** |

The bound is counted on the trie, for each chunk, and so depends only on the log and where the check began. False seals were the cheap attack, and one of them settles the finding.
True ones still cost a scan n × n, as they did their maker. So do n sales under one record with no seal between them, which cost their maker nothing.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| Pages, and pools by size (d94f0dda) | `--scan` of 2M: processor time; peak | 140 s; 4,897 MiB | 121 s; 3,718 MiB |
| The audit's own replay (01b2b1fc) | The same | 121 s; 3,718 MiB | 98 s; 3,402 MiB |
| Messages written where the vectors read them (9a903254) | `BenchmarkWrites`, ns, three runs side by side | 1,889, 2,270, 2,278 | 1,700, 1,772, 1,896 |
| A split in one pass (the same, and since replaced) | The same | 1,700, 1,772, 1,896 | 1,606, 1,813, 1,969: none shown |
| Fewer searches in a sealing shard (c8a3adeb) | Finding a sale's records, at 2M | 4.2 s | 1.9 s |
| A busy node's versions hashed with no jobs (d7806249) | `--scan` of 8M, processor time | 32.6 s | 30.2 s, which is within the noise |
| A window sorted once, beside the one before | `BenchmarkWrites` | 1,661, 1,932, 2,126 | 1,545, 1,637, 1,718 |
| Lists of writes made at their size, and more shards (afd0e477) | Not timed by itself | | |

Wrong guess: that the tables were slow to fill because a first read maps a page of zeros, and so loses the huge page. A whole recovery has only 40,000 faults.

## Result

| `audit --scan`, seconds, in turn | 0.7.0 | Now | Ratio of medians |
|---|---|---|---|
| 20 million changes on 32 cores of a quiet machine without AVX-512, at b92f60c3 | 23.6, 23.5, 22.5 | 8.9, 8.5, 8.5 | 0.36 |
| The same at 7be2c89b, with the last two changes and others to the scan | 23.8, 23.2, 23.4 | 8.0, 8.3, 7.9 | 0.34 |
| 8M on 8 threads of the shared machine, with AVX-512 and the log in memory, at 2836b1e2 | 13.6, 13.1, 13.5 | 3.2, 3.3, 3.6 | 0.24 |

The aims were 0.33 with AVX-512, and then 0.15. On 32 cores it keeps only 20 busy: the first 2 s pass before much is scanned, and the scan then runs far ahead of the seals.

On each of the twelve other histories that have slow shapes or thefts, at 2 million changes, `--scan` took 0.58 to 0.89 of 0.9.0's processor time (28f84ba4).

At 8M a write takes about 1.2 µs in the tree, of which 0.4 are the rounds of SHA-256, and 0.35 more in the shards. The replay itself takes about 1.5. What is left is spread thinly:
writing messages, transposing them, and the misses in the pages. An audit also pauses twice to build a waypoint.
