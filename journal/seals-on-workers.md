# Seals on workers

## Problem

Since 0.10.0 an audit [checks every seal](seals-on-the-way.md). With workers it replayed the log on them, and then again by itself, so they made it no quicker. They made `--scan` twice as slow.

## Options

| Option | Outcome |
|---|---|
| Workers only scan, and the coordinator's own shards give the writes | Not built. It would need a second way to fetch batches, and the shards are a quarter of the work. |
| **Shards on workers send their writes, and the coordinator has the tree** (6b0a95af) | **Chosen.** The writes follow each chunk's skips, so a lost or slow worker is handled as in any replay. |
| Each worker has the tree for a range of keys | Not built. It needs a second shuffle, and the coordinator would still hash the top of the tree for every seal. |
| Each worker has the tree for a stretch of time | Not built. Each would need every earlier write. |

## Choices

- **Shards get whole values**, since a seal shows every one. That makes 34 bytes an entry between workers, against 13. The coordinator receives 37 of writes, and 5 more for the seals.
- **The holdings' writes pass by the shards**, on one machine too. Every worker keeps all effects to the end, and these have whole holders in them. One machine took 16.3, 16.8 and 17.9 s, in turn with 16.8, 16.7 and 17.7 before.
- **The queue's budget holds the shards back.** They outrun the tree, but cannot pass the holdings. So each chunk is charged for its writes before they come, and no new message was needed.
- **If the allowance after a ruling's reach runs out, the coordinator checks that stretch again alone.** With workers the holdings run far ahead, and the check would end sooner than on one machine.
- **A scan proves one copy again on the coordinator, and compares the others' bytes** (a68ce5f0). It had no proven bytes, and so decoded and hashed all nine others. By itself that took its processor time from 161 to 50 s, in one run each on 8 threads. Nobody had seen this, since the drill gave its audits no workers.

Wrong guess: that a replay from entry 0 has no base. A check of seals goes on from the state that the founding leaves, and the first random history crashed a worker's shard.

## Result

The standard history of 20 million changes, in memory on a shared machine with AVX-512 and a load of 15 to 56. The audit has three threads, and each of three workers two cores. Every run had no wrong verdict, and each scan found the false seals from the first forgery's batch on.

| Seconds, in turn | Before (2ced4583) | After (a68ce5f0) | The audit's own processor time, after |
|---|---|---|---|
| `audit` alone | 19.0, 16.7, 16.7 | 19.3, 20.6, 18.2 | 57, 58, 54 |
| With workers | 21.1, 21.8, 18.7 | 12.1, 11.1, 10.8 | 31, 30, 30 |
| `audit --scan` alone | Not run | 21.4, 21.0, 17.6 | 63, 61, 53 |
| With workers | 42.1 | 14.6, 13.8, 13.5 | 41, 40, 40 |

**So workers take a little under half of an audit off the coordinator, and a third of a scan. More of them gain nothing.** What stays is the tree, the holdings, a scan's comparison of the copies, and seals that are too few or too costly for shards.
