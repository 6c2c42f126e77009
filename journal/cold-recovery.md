# A cold recovery, stretch by stretch

## Problem

Release 0.9.0 took 1.01 of the time of 0.7.0 for 100 million changes on 32 cores, against a target of 0.85 and a goal of 0.5. An [earlier look](many-cores.md) found a flat profile, and 0.8 s at the end that it could not explain.

## The timeline

From the command's own log and from samples of `/proc/stat`, on 32 virtual cores without AVX-512. The two commits ran on different hosts, so only the short stretches compare.

| Stretch | Seconds at c173716a | At 4dd99420 | Busy cores |
|---|---|---|---|
| Fence and head | 0.21 | 0.22 to 0.25 | 1 to 4 |
| Waiting for the witnesses' dates | 0.16 to 0.24 | none | about 10 |
| Scan, shards and the state | 13.6 to 15.1 | 11.0 to 12.6 | 29, but 7 to 20 for the last 0.5 s |
| Record and seed | 0.25 to 0.30 | 0.21 to 0.27 | 3 |
| Opening the epoch | 0.34 to 0.58 | 0.19 to 0.24 | 2 to 8 |
| Replicas, until the first lookup | 0.54 to 0.96 | 0.53 to 0.58 | 25, and then 3 |
| The first update | 0.02 to 0.05 | 0.02 | 3 |

In a profile on 8 cores, the unexplained end was three things in a row: a last chunk that is searched or parsed on one core, the shards' backlog on theirs, and the building of the state.

## Outcome

One history of 100 million changes that 0.7.0 wrote, on 32 cores without AVX-512, in turn. Its mirrors have no history index, so the new ones build theirs meanwhile, on three quarters of a core.

| | 0.7.0 | New | Ratio of medians | Target |
|---|---|---|---|---|
| Seconds, 3e499e32, on a quiet host | 12.13, 11.55, 11.26, 11.00, 10.45 | 10.55, 10.03, 9.56, 9.93, 9.93 | 0.88 | 0.85: missed |
| Processor seconds of those | 294, 283, 271, 268, 250 | 267, 251, 239, 250, 245 | 0.92 | |
| `BenchmarkScan` on every core just after, median ns a change | 1,985, 1,615, 1,652, 1,623, 1,614 | 1,801, 1,683, 1,510, 1,586, 1,603 | 0.99 | |
| Seconds, 4dd99420, on a busy host | 12.05, 13.71, 17.04 | 13.23, 13.94, 12.39 | 0.96 | |
| Against that row's new times: a ruling that reaches back 4% | | 16.70, 15.93, 15.27 | 1.20 | 1.15: missed |
| One that reaches back 90% | | 15.78, 15.54, 16.34 | 1.19 | 1.5 |
| A step of the first | | 3.03, 3.70, 3.42 | 0.26 | 0.25: missed |

A ruling's costs are mostly fixed, so against the quiet host's time its ratios are probably worse. They were not timed there.

## Roofline

The 32 virtual cores behave as 16 real ones of about 3 GHz, with AVX2 and the SHA instructions. These floors are counts, and were not timed.

| Cycles of a real core for a change | Count | Floor |
|---|---|---|
| Field products | 19 to decode R, 28 to mix it, 7 for keys and bins; 100 additions for four, on two pipes | 680 |
| SHA-256 | 9.5 blocks of 64 cycles | 610 |
| SHA-512 | 80 rounds of 52 operations for four, on four pipes | 260 |
| Zstandard, entries, scalars and records | About 4,000 instructions, at four a cycle | 1,000 |

Their sum is 5.3 s. With 1.5 s at the ends that is 0.6 of the 11 s that 0.7.0 takes on a quiet host, so 0.5 needs another log format or other processors.

## What each change gains

Shares are of a recovery's processor time with AVX2, on a shared Zen 5 machine. The history has 16 million changes, 5,000 holders and 665,000 imported records.
Ratios are medians of 15 or more pairs in turn. Such a median can be off by 0.04 there.

| Change | By itself |
|---|---|
| **SHA-256 in pairs** without spills or `memmove` | 0.93 of a leaf's or an ID's time, 0.89 of a node's |
| **SHA-512** transposed in registers, with its state in memory | 0.94 by the median, but 1.06 on a core alone |
| Both | 0.92 of a whole scan |
| **Field values stored, and weights found, in lanes** | 0.93 of decoding, 0.98 of Σ zR |
| **Addends turned by unaligned loads** from an unrolled copy, and loops over limbs written out | 0.98 of Σ zR |
| **A product without helpers**, which no longer spills: 283 instructions, not 320 | 0.90 of Σ zR |
| Those three; with the hashes too | 0.96 of a whole scan; 0.87 |
| **One bad signature no longer has three more batches searched** | By count 18 of 26 searches, which took 2.5 s in all |
| **Fewer short spans.** The first ones grow from scanner to scanner, and not from round to round. | By count 338 sums of keys in place of 486, at 100 million changes |
| **The partial last chunk starts early**, and scanners give way more near the end | Not timed apart |
| **The scan starts before the witnesses' dates have come** | The wait was 0.18 s |
| **The report follows the seed** | The wait was 0.1 to 0.35 s |
| **A new replica touches its memory first** | 0.56 and 0.81 s to the first lookup became 0.42 and 0.48. In a third pair, on a machine short of memory, 0.75 became 1.09. |
| **Scanners run on while the state at a ruling's start is built**, where memory is ample | Not timed apart |
| **A loaded state is skimmed once**, and not by every shard | 2.8 s of processor time became 1.4 in a ruling's step, with three shards |
| **No collection while many scanners start**, and their memory does not bring on the leanest pace. This came after 4dd99420. | With 32 scanners on 8 cores and 20 million changes, 6.8 and 6.2 s became 6.1 and 5.5 |
| **After the fence, chunks without a fingerprint are checked first** | Not timed apart. Mending one took 0.2 s at the very end. |

A replica spent half of its loading in the kernel's clearing of pages. Its cores take small objects from one frontier, so they all fault on the same fresh huge page. We believe that Linux then clears a page for each, and keeps one.

## Other shapes

These are of 5 million changes from a seed that nothing was tuned to, in turn, with AVX-512 and `GOMAXPROCS=4` unless the row says otherwise. The machine had a load of 40 to 100, and at this size fixed costs are a third of the time.

| Seconds | 0.7.0 | 4dd99420 | Ratio of medians | Of processor time |
|---|---|---|---|---|
| Two cores | 6.5, 6.5, 6.7 | 5.3, 5.1, 6.1 | 0.82 | 0.91 |
| AVX2 only | 7.6, 6.7, 7.0 | 7.9, 4.5, 4.7 | 0.67 | 0.87 |
| No hints | 5.0, 5.3, 5.6 | 4.2, 4.7, 5.2 | 0.88 | 0.93 |
| A plain build | 9.4, 10.8, 5.7 | 7.8, 6.0, 5.5 | 0.64 | 0.76 |
| `one-holder` | 4.2, 4.0, 4.4 | 3.5, 3.4, 3.4 | 0.82 | 0.98 |
| `one-record` | 3.2, 3.8, 3.9 | 3.6, 3.7, 4.0 | 0.97 | 1.07 |
| `short-lived-keys` | 4.4, 5.5, 4.1 | 3.5, 3.5, 4.1 | 0.79 | 0.93 |
| `long-chains` | 3.9, 4.5, 3.7 | 3.5, 3.7, 3.8 | 0.97 | 1.26 |
| `bad-signatures-thin` | 3.8, 3.8, 3.5 | 3.4, 3.3, 3.2 | 0.88 | 0.97 |
| `bad-signatures-bunched` | 5.5, 3.0, 4.1 | 3.7, 3.1, 3.2 | 0.78 | 0.92 |
| `imported` | 4.0, 3.0, 3.1 | 2.9, 2.6, 2.9 | 0.92 | 0.90 |
| `resale` | 4.0, 4.1, 3.6 | 3.4, 4.1, 3.7 | 0.94 | 0.96 |
| `second-recovery` | 5.3, 4.1, 4.8 | 3.7, 4.1, 4.0 | 0.82 | 0.92 |
| `every-chunk-damaged` | 4.5, 4.4, 5.2 | 4.2, 4.7, 4.6 | 1.03 | 1.02 |

## Why the verdicts are the same

No weight, cell, turn or multiplier is drawn otherwise, and the sums that accept a signature are the same sums, so the proof in `curve/mixing.go` stands as it is. A product does the same operations on the same values.
`TestRandomSumIsTheSumWithTheWeightsThatItGives` checks the new turns and weights against a plain sum, and `TestAVX2IsExactAtTheLimbsBounds` the new store against `math/big`. That store adds 4p, limb by limb, which exceeds any limb of looseness 4, so that all its shifts are of positive numbers.
Whether a batch is searched before its sum decides only the order of work: a sum with fresh weights, or `sig.Verify`, still has the last word.

## Wrong guesses

- **The scan's 0.87 did not carry over.** It was tuned on Zen 5 with AVX-512 switched off. On the machine that lacks AVX-512, with every thread busy, the pairs above give 0.91 to 1.04. We did not find why. Its caches may be the limit: each signature reads and writes 768 bytes of bins, of which a scanner has 1.6 MB.
- We expected the product's spills to go if its helpers loaded their own operands. The code came out the same. Only spelling it out helped.
- SHA-512 with its state in memory gained nothing at first. With an index the compiler computed each of 28 addresses apart, and stepping a slice removed them. The turn of an addend had the same fault, and took 600 instructions.
- Spans that shrank only within the last round left the shards 0.3 s of work on their own few cores. They now shrink from a round and two thirds before the end.

## Counted, and not built

| Idea | Why not |
|---|---|
| Two additions a point, along the edges of a graph of girth 12, whose bins are mixed again | Saves 5 to 8 of 54 products, for 12 MB of bins a scanner |
| Three rounds, with longer turns | Still needs 70,000 bins, which cost what the round saves |
| Limbs of 29 bits in integers; seven floats with their low words beside them; Karatsuba | As many instructions as now, or nearly |
| One sum of keys for all scanners | Up to 4%, but each would wait for the slowest, and a failure would cost all of them |
| Spans of 16 chunks on 32 cores | 2%, for 2.3 GB of fresh pages, which cost about as much |
| Keys by their dictionary's words | The misses are on rare keys, which must still be looked up once a chunk |
| No second replay when a ruling has voided nothing | Real rulings void something |

## What is left

Under a ruling, `recover` audits before the fence and [reads its sources again](ruling-fork.md) after it. That is one more pass at the disk's speed, 2.1 to 2.5 s of the 2.7 s that a ruling adds, since an intruder who sees a fence coming can destroy what was read. Release 0.11.0 [copies them instead](ruling-fork.md#copying-while-the-ruling-is-tried).
The second replay must also load the state at the ruling's start, so that every machine counts alike.

The shards of records take 5.3 and 5.7 s of processor time for 20 million changes, where those of 0.7.0 took 3.7 and 4.4 in turn. That is 4% of a recovery, and more than the gap to the target. No one function accounts for it.
