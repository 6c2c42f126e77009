# The replay as stages

## Problem

0.3.0 spent 2,600 ns of a Zen 5 core on each change, where trials in Go spent 1,270. Its [replay](replay.md) had one ordered core and up to
16 lanes. A record edit was written four times: in the rules, for an unpacked record, for the lanes' fetch, and for workers. Workers ran
a second engine, and four or eight of them were slower than none. Seven of twelve conditions in the fast paths could be broken without failing a test.

So the tests came first. The fast engine is compared with `rules.Apply` on seeded random histories (4874dae), and 107 mutations of it were tried: 103 were
killed, and 4 change no result. The comparison found a wrong state root at once, where a late chunk of an import filled a record that had expired tombstones (9ce3bba).

## The stages

    log ─ scan ─┬─ Ordered ─ holdings ─┬──────── Skips ─┬─ judge
                │                   Effects             │
                └─ Batch ─────────── records ─── Skips ─┘

What passes between them is flat bytes, so [workers](workers.md) run the same scanner and the same shard as one machine does (e7a3bc3).
The [scan](scan.md), [signatures](signatures.md), [sums](sums.md), [hints](hints.md), [reading](stored-chunks.md) and the
[time after the last chunk](finish.md) have entries of their own, with what each gains alone.

Unless a figure says otherwise it is from a Zen 5 machine under a load of 40 to 150. Processor times there differ by a fifth between runs, and wall times say little.

## Records

Nine changes in ten edit a record, and nearly every edit is overwritten before anything reads it.

| Option | Outcome |
|---|---|
| Decode, edit and encode the record each time, as 0.3.0 did for all but busy records | 440 ns a change on a quiet core |
| Keep every record unpacked, as the trials did | 88 ns in the trial. Not built: it states the rules for a record a second time, over another layout, and splits and tombstones with them. |
| **Note an edit that is sure to succeed, and let the rules apply what is left when the record is next read** | **Chosen.** A field's latest value and stamp take one cache line. Of about 9.2 million edits, 235 went to the rules at once. The stage fell from 24% of the processor time to 8.6% of a smaller whole, together with the tuples; neither was measured alone. |
| Fold a chunk's edits in the scanners | Not built. A fold that proves wrong needs a way back, and on the standard history a record is seldom edited twice in a chunk. |
| Send the shards positions in the chunk, not tuples | Not built. A shard on another machine has no chunk. |

Noting refuses nothing: an edit with a stale stamp, of a split record, or of a field past the first 32 names that the shard met, goes to the rules.
`rules.Unpacked` and the busy-record path went with it.

Looking up a group's signers in steps, and trying a signer's last title first (323dfa1), took the stage from 382 to 349 ns a change. That is within this machine's noise,
and was kept because the profile shows the misses overlapping.

## Holdings

Once signatures were four times as cheap, the one ordered core bounded the replay. We had held that holders could not be shared out, because a transfer reads two of them.
But it reads very little: whether each exists, its threshold, which signers have which role, and whether it withdrew the change.

| Option | 1.2 million ordered changes, wall time |
|---|---|
| One goroutine | 5.1 s |
| **Eight shards of holders and one for the pool write down that *consent*, and each family of numbers then moves on a goroutine of its own** (b72dfe9) | **0.65 to 0.98 s** |
| Also split a family by blocks of addresses | Not built. A transfer can span blocks, and one busy block would fill one shard. |

The first row suffered more from the machine's load than the second, so the gain on a quiet machine is smaller. A chunk with an epoch, an import, an order or a change
to the pool still runs on one goroutine, and waits for the chunks before it. The race detector found the check for irregular changes reading a shard that had already
moved on. Such a read now panics.

Finding lapsed transfers needed the time of each, on the ordered path. Nearly all are cleared beforehand, by the time at which witnesses had cosigned their chunk (81aae03).

The holdings run on the coordinator even when there are workers. They are the next bound on many machines.

## Transfers, in every shard

At 600 million changes on 32 machines the scan took 8 s and the replay 31. Each shard of the records spent 11 s following effects, 9 of them in the B-tree of
140,000 titles, and the IPv4 goroutine was bound in the same way. We had missed it because a tenth of the history has a tenth of the holdings, and those fit in the cache.

| Finding a whole holding (`BenchmarkWholeHoldings` in `internal/spans`) | ns |
|---|---|
| The B-tree | 1,628 |
| A hash table of the spans that were asked for before, which may forget | 408 |
| **The same, fetched 32 at a time** | **175** |

Fetching the effects on editors ahead came in the same commit, and was not measured by itself. A transfer of part of a holding still searches the tree, but each makes another holding, so they cannot be most of a long log unless numbers are split and joined in turn.
Sharding records by block of addresses would let a shard skip most transfers altogether. It was not built, since one busy block would then fill one shard.

## Memory

Scanners finish their spans at about the same time, so hundreds of chunks reach the later stages at once, and those have no priority. Holding every scanner back
until they caught up (7f9ec7e) took the peak at 60 million changes from 5.3 to 4.85 GiB on the loaded machine. That was a wrong guess: processor time hid its price. On a quieter
machine a fifth of the scanners' time went on that wait, with the cores idle.

| 60 million changes, in turn, on a lightly shared machine | Seconds | Peak GiB |
|---|---|---|
| Every scanner waits | 8.8, 8.0, 7.4 | 4.6 to 5.1 |
| None waits | 7.6, 8.6, 7.8 | 4.7 to 5.3 |
| **One waits for each shard** | **7.0, 6.7, 6.9** | 4.8 to 4.9 |

Collecting when the heap has grown by a quarter, in place of a half, changed nothing with 4.4 million records: 6.4 to 7.0 GiB against 6.6 to 7.1. We did not find out why.
Spans of 4 chunks in place of 8 gave 4.2 GiB in the same processor time there. They stay at 8, because each key's term is summed once a span, and a full-size log has more keys in each.

## Trying a ruling

0.3.0 replayed the whole log for a ruling that reached back at all, sparing only the signatures. An audit of 2^24 entries or more now saves its state at 3/4 and 15/16
of the log, and the shards can be loaded from any saved state (1eaa2a7). Each waypoint costs the audit a trie and a snapshot, so `recover` keeps none.
Undoing changes backwards was not built: it needs every overwritten value, which is the log again.

## Roofline by stage

Shares of a recovery's processor time at 60 million changes, with AVX-512 and hints. The columns for 0.3.0 and the floor come from earlier trials, and were not measured again. The floors are operation counts at measured throughput, in ns a change on a whole core,
and assume IFMA, which Go cannot emit.

| Stage | 0.3.0, ns | Floor, ns | Share now | What is left |
|---|---|---|---|---|
| Points, sums and keys | 1,122 | 115 | 22% | Field products without IFMA ([sums](sums.md)) |
| SHA-256 and SHA-512 | 376 with scalars | 94 | 12.6% | [The scan](scan.md) |
| Scalars and the batch | in the row above | | 6.1% | |
| Columns and tuples | 278 | 16 | 5.1% | |
| Zstandard | 49 | 45 | 4.5% | The library's own speed |
| Records | 440 | 22 | 8.6% | Cache misses, overlapped in groups |
| The kernel zeroing new pages | | 0 | 10.4% | It follows the peak memory, not the log's length |
| The Go runtime | 164 with the rest | 10 | 8.1% | Copies, and the collector |

The remainder is the holdings, the trie, the judge and system calls. [Figures](../docs/figures.md) has the whole job on a quiet machine.

## The stages at release 0.14.0

| Stage | Does | Runs |
|---|---|---|
| `scan` | Proves a chunk's hash, checks its signatures (`batch`), and sorts its entries. Common changes become flat tuples and routines. | On all cores, in any order |
| `holdings` | Applies changes to holders and holdings, and lists their effects on who may write which records | In log order, with holders in shards |
| `records` | Applies record changes and set changes | In shards, each of which follows the effects. One has all the AS sets. |
| `roots` | Only to check seals: finds the state's root after each batch, from the shards' writes | On all cores, node by node |
| `claims` | Finds false claims, from the stages' notes on the registry's facts | At the end, and only if there are claims |
| judge, in `replay` | Turns each skipped entry into a `verdict` with its cause | In log order |

The stages stop at the epoch that adopts version 7. The rules convert the state that they give, and they go on from that.

`stage` defines the values that pass between them. Those are flat, so `worker` can run the scan and the shards of records
on [other machines](../docs/audit.md#workers). A short tail is not replayed this way: it is applied to the trie of an earlier result, which can also check seals.
