# Spreading a recovery over small machines

## Problem

An operator may have only small clean machines. The aim was that eight workers make a recovery at
least four times faster than one such machine alone.

All figures are `cadastre-drill bench recover` on 30M changes of the standard history, from the command
to the first saved update. The machines are 2-core Zen 5 virtual machines with 8 GiB, whose traffic goes
through tunnels that use those same cores. The auditor's machine also ran the 28 witnesses, the 3
mirrors and the 5 new replicas. Every run had 0 wrong verdicts.

## First design: hand out hashes and signatures (ea4f770)

The auditor sends a compressed chunk and gets back its root and its bad signatures. It still decodes,
parses and applies everything. Workers keep no state, so a failure costs one chunk.

| Workers | Seconds | The auditor's CPU seconds |
|---|---|---|
| none (one run) | 77.6 | 116 |
| 2 | 45.9 | 54 |
| 8 | 48.7, 51.4 | 56, 61 |

It stops at 1.7 times, with two workers. The wrong guess was that signatures are nearly all the work.
With the vector path they are about half.

## Second design: hand out the records too (8e9bc0c, releases up to 0.3.0)

Records never depend on one another, and neither do their verdicts. So each worker runs the ordinary
replay on a log in which the other workers' record changes are holes. The worker that checks a chunk
deals its changes to the others, with the signatures blanked so that they compress.

| Workers | Seconds | Against 77.6 s alone | The auditor's CPU seconds |
|---|---|---|---|
| 1 | 112.9 | 0.7 | 8.6 |
| 2 | 47.6 | 1.6 | 8.5 |
| 4 | 29.4 | 2.6 | 9.7 |
| 8 | 18.4, 18.6, 21.8 | 4.2, 4.2, 3.6 | 10 to 13 |
| 16 | 25.7 | 3.0 | 16.3 |
| 8, with one losing power and another paused on the way | 36.5 | 2.1 | 13.7 |

The slowest run with 8 was the first after the workers started.

**Where it stops.** At about 8. Every byte of the log leaves the auditor: 2.7 GB read and sent in some
14 s, through a tunnel on its two cores. About 4 s more is fixed: fencing, joining the shares, and
starting five replicas on that machine. Every worker also replays all holders and holdings, and gets a
copy of those changes, so 16 workers add work and buffers and no speed; we did not profile that run.
One worker is slower than none, because it does all the work and parses everything twice.

**The price** is that a worker now holds state. When one fails the others start again, keeping only the
signature checks. Saving each share's progress would avoid that, and seemed not worth it for runs of minutes.

## Third design: workers read, shards fetch (3369dd1, kept)

On 8-core machines the second design was slower than no workers. The aims were 3 times one machine with 5 workers, 6 times with 16, and
600M changes in 25 s. As first built it missed all three, with about 2 times, 3.6 times and 47 s. The rest of this entry is of that build, and [the next](shuffle.md) says what was really slow.

Workers scan spans from their own disks and keep the batches. The coordinator applies the ordered entries, and then tells each shard which
worker has the span. The shard fetches its batches and the effects from there. Fetching, and not pushing, makes a first run, a duplicate and
a rebuild the same code, and the coordinator sends each span's effects once.

### Existing engines

None was built on or measured. Spark, Flink and Ray do this shuffle, with lineage and speculation, but bring a second runtime to clean machines
in an incident. Bigslice is Go, but its model is batch operators over collections, where our shards are ordered state machines fed by a serial
stage, and its machines come from Bigmachine, which starts EC2 instances. gRPC would add little to `net/http` over the pinned TLS that
replicas already use. Orders are in `encoding/gob`; batches and skips use the log's own codec.

### Roofline

| For each change, at 600M on 32 workers | Bytes | Floor |
|---|---|---|
| Batches: fields 38.9, tuples 16.7, words 3.5 | 59 | 2.5 s at 440 MB/s a machine |
| Effects, 0.35 for each of 64 shards | 22 | 0.9 s |
| Duplicates and rebuilds, as measured | about 12 | |
| To the coordinator: ordered entries 5.1, final records 1.3 | 6.5 | 4 to 7 s on one link |
| Stored chunks, if workers are empty | 105 | 22 s from three machines |

The scan is done after 8 to 13 s. The network's floor is not what binds:

- **Each shard follows all the effects.** That took 11 s of one core, 9 s of it in the tree of holdings, whatever the number of shards
  (before 860034b). Sharding by block of addresses, so that a shard can leave most transfers aside, is the next step.
- **Holders and holdings** stay on the coordinator. At 27M entries a second they and their parsing took over 2 of its cores, and the rate never
  passed about 50M, or 14 s in all.
- **New memory costs 4 ns a byte** on these virtual machines, more than the network. Page faults were 15% of a worker's time and up to 17% of the coordinator's.
- **Queues.** Under load, round trips grew from 2 to 300 ms, and single connections stalled for seconds. Shards advance at a third of their
  later rate while the scan runs. Healthy workers were silent for 2 s, or seemed cut off, in several runs, which cost rebuilds.
- **After the replay**, at 600M: 4 s to write the seed, and 8 to 14 s more to deliver it.

### What to send

One segment from the middle of 60M changes, for 32 shards, on a busy machine:

| | Bytes a change | ns to pack and unpack |
|---|---|---|
| Plain tuples (3369dd1) | 72.7 | 37 |
| Packed tuples (27c7c9d, kept) | 59.1 | 54 |
| Packed, then S2 | 42.0 | 208 |
| Packed, then Zstandard | 35.1 | not timed |

A byte costs about 4.4 ns of processor to send and receive, and 4 more to keep. So packing gains about 100 ns, and S2 about breaks even. These
were not compared on separate machines. Sending positions in place of values was not built.

### How to shuffle

Seconds of replay. Runs of one build differ by a quarter, so only the second row's loss is clear.

| | 100M, 5 workers | 100M, 16 | 600M, 32 |
|---|---|---|---|
| Each shard fetches the next 4 spans (c7b060c) | 14.9 | 6.6, 6.0 | 28.1 |
| The next 32 at once, with 4 MiB windows (04dd817, undone) | | | 47% done after 35 s |
| Those, 3 at a time in random order, and a new connection after 1 s of silence (4833419, kept) | 13.5, 17.6 | 7.6, 8.0, 9.2 | 26.2, 29.7, 44.0 |

The wrong guess was that too few workers were sending at once. Asking all of them overflowed the queues, and TCP backed off for 15 s. The
third row is no quicker than the first. It is kept because the first, once workers reserved memory (2a64873), twice had one shard stall for
3 s (9.0 and 9.5 s with 16).

| Also tried | Result |
|---|---|
| One shard for each worker, and not one for three cores | 600M: 32.6 to 33.2 s, against 28.1 |
| Workers touch 5 GiB while idle (kept) | 79 of 113 spans scanned after 1.7 s, against 44; no gain in the whole |
| The coordinator touches 2 GiB while it settles the head | The head came 0.5 s later |
| Scanners at a lower priority | No difference |
| Scanning on 5 or 6 of 8 cores | 6.6 and 8.2 s with 16; 12.7 s with 5; 28.3 s at 600M |

### Empty workers

With 29 empty workers and three that held the log, one of the three was so busy sending that it seemed cut off. Its disk was then passed over,
and the replay stood still for a minute. Reading it anyway cut that to about 17 s. A disk now also lends at most 16 spans at once, which
has not been measured on separate machines.

## A wrong state, when a worker died as it finished

`TestKilledWorkerCostsOnlyItsOwnWork/finish` once gave the right verdicts and a wrong state. The coordinator took `io.EOF` for the end of a shard's final records.
But a call to a worker that is found dead ends with that finding as its error, and the finding can wrap an `io.EOF` of another connection. The shard then counted as done, with
some or none of its records. The records now end with a closing mark and the number of spans applied, and any error before that is a failure. Every other reply of a worker has a stated length.

## What the fleet does at each fault, at release 0.9.0

| Fault | What happens |
|---|---|
| A worker dies, or is silent for 2 s while others answer | Its spans are scanned again without their signatures. Its shards are rebuilt from what the others kept. |
| It wakes, or is restarted | It gets work again. After four failures it is left out. |
| It is slow | A span that takes 2.5 times the usual, or a shard that falls well behind, also runs elsewhere. A worker that lacks the span waits about 2 s for its owner first. The first result counts. |
| Two workers cannot reach each other for about 5 s | The one that is cut off from more is set aside for a minute. |
| A source dies or changes | The next is read. If it was the only copy, the replay starts again on the coordinator, and reports what is missing. |

## What else workers do, at release 0.14.0

Workers also go on from saved progress, hash the older entries on their own disks, and run the [replay without a ruling](../docs/ruling.md#forgeries-that-a-ruling-makes-valid). For a check of seals they send the coordinator every write to the state, about 50 bytes for each change, and it hashes the tree. If saved progress leaves fewer than eight new entries for each record, the coordinator replays them itself.
