# Which seals were checked

## Problem

One false seal, cosigned, proves any lookup, and needs no forged change. 0.3.0 compared only the log's last seal, and
the seals that a running monitor saw. So the finding vanished after one more entry or a restart, and a burst of 2^20
entries sent the monitor into an audit that skipped seals. A draft ruling also turned the check off without a word.

## Options

| Option | Outcome |
|---|---|
| Check every seal in every replay | A trie update costs 9 to 16 µs a change, so about 85 minutes at full size on one core. A recovery cannot wait for that. |
| Check a random sample | An intruder needs one seal in a hundred million. |
| Check only the seals that end cosigned checkpoints | Witnesses keep about one an hour, and a receipt can come from any. |
| **Pay once, and record how far that got** | Chosen. Any audit checks a short backlog. `--scan` and the monitor check a long one. |

## Choices

- **The record is a file of its own**, beside the replay's progress, and so are the alarms. A follower must write its
  alarm at once, and the progress is a gigabyte.
- **Seals are judged as replicas then saw the log.** A later ruling changes the legitimate state, but does not make an
  honest seal false. So each stretch between recoveries is replayed without the rulings that came after it.
- **What those rulings void is bounded by memory**, since [it could be made to abort every audit](bugs/voided-edit-kills-every-later-audit.md). A bound on work [hid false seals](bugs/honest-sales-hide-a-false-seal.md), so only a plain audit has one, and it leaves the rest to a scan.
- **A false seal before the latest recovery is listed, and raises no alarm.** Otherwise a monitor could never be restarted.
- **The monitor checks old seals beside following**, in an audit that outlives each follower. We first put it inside the
  follower, where every new burst would have cancelled it.
- **Entries that are lost make later seals unknowable**, up to the recovery that gave them up. The report counts them.

Wrong guess: that a burst only had to be checked afterwards. The test found that witnesses cosign a long round before
the mirrors hold it all, and the monitor then exited as "refused". It now waits while the sources grow.

## Node by node

Up to 0.8.0 the log was cut into slices. Each had a whole trie of its own, on one core, and applied the rules to it batch by batch. That took about 23 µs a change,
and a state's memory for every core. No node can be skipped, since a hash that is not computed is not known, so the floor is about 49 blocks of SHA-256, or 600 ns.

| Option | Outcome |
|---|---|
| Keep the slices, and hash each one's nodes together | Not built. Hashing was a fifth of the time, and reading the trie for the rules would have stayed. |
| Sort the changes by key, and apply the rules in that order | Not built. It would be a third engine for records. |
| **One replay in tables gives its writes to a trie of hashes, which works out all versions of a node together** | **Chosen** |

The holdings pass their writes on as effects, so that only shards make writes, and those to one key stay in order. A shard has whole buckets already. What it lacked was promptness:
it puts off cuts and pruning, and a seal shows both. So in this mode it keeps its names in a B-tree, and lists its tombstones by period.

| `audit --scan` of 12M changes and 0.5M records, on 8 threads of a shared Zen 5 machine, one run each | Processor time | Peak |
|---|---|---|
| 0.8.0 | 293 s | 5.0 GiB |
| Now | 70 s | 3.3 GiB |

Effects carry whole values, so small edits of one large holder would need their product in memory. Past 32 MiB in a chunk the tables give up, and the trie takes a turn on one core.

On 32 cores of a quiet machine, the same command for 20M changes took 13.5, 12.1 and 12.2 s, in turn with 28.1, 27.5 and 27.8 s for 0.7.0. That is 0.44, against an aim of 0.33 with AVX-512. We did not
note whether that machine had it, and the one before it had not. Each window is sorted from the root down, at first on one core, which may also count there.

In the table's runs both found the same 84,402 false seals. Of the 70 s, the audit's own replay and the comparison of copies take about 27, the trie 20, the shards 12 and the second scan 8.
So the check costs a little over two replays, where the aim was one. It is that fast only with every record in memory, which a replay [no longer needs](many-records.md).
For those two reasons a plain audit still leaves a long backlog to `--scan`. Feeding the check from the audit's own scan, and keeping hashes transposed between levels, would save about a third.

## Crowded buckets

A bucket is one value of the trie, so each seal after a write to it hashes all of it, in any design. The shards also found and sorted its records each time, which cost far more.
They now keep a crowd's list in order, until their table grows. Processor seconds for 4,000 changes with a seal after each, on a shared machine:

| | 0.8.0 | Sorted each time | Kept in order |
|---|---|---|---|
| New records in one bucket | 0.94, 0.94, 0.95 | 3.88, 3.73 | 0.55, 0.55, 0.51 |
| Sales under one record, which this does not touch | 4.5, 4.7 | 4.4 | 5.0, 5.3 |

One bucket is one shard's, so a flood that is long enough for several of 0.8.0's slices can still take longer by the clock.

## Little memory

The tables must have every record, and the tree every hash. To leave the seals unchecked would let whoever adds records hide a false one. So a turn ends when the live heap
passes its room, the state is written to disk, and the trie goes on from there: it reads only the parts that it writes to, and its turns end in the same way.

| `audit --scan` of 2M records and 1.5M changes, with `GOMEMLIMIT=1200MiB`, on 3 threads of a shared machine, one run each | Peak | Processor time | By the clock |
|---|---|---|---|
| 0.8.0 | 2,459 MiB | 279 s | 105 s |
| Tables with no bound | 2,371 MiB | 87 s | 38 s |
| In turns | 1,391 MiB | 290 s | 156 s |

All found the same 10,489 false seals. The peak was still 16% over the limit. These turns are gone: see [seals on the way](seals-on-the-way.md).

## The bounds at release 0.9.0

A seal hashes all of each record, crowded bucket or holder that its changes wrote. Once that passes 1 GiB within 65,536 entries, a plain audit leaves the rest of the epoch's seals to `--scan` or the monitor. Those go on while the seals are true, which costs them what it cost the seals' maker, and stop if one is false.

Seals are judged as the replicas then saw the log, so their check applies changes that a later ruling voids. From the first of those to the end of their epoch, it counts what it takes as the replay without the ruling does.

| Who | Goes on until | Then |
|---|---|---|
| A plain audit | 2^25 reads, about a quarter of a minute, or 256 MiB and 4 bytes for each entry | It leaves the rest of that epoch's seals to a scan or the monitor. Those after a recovery are checked as usual. |
| `--scan` and the monitor | The state has grown by an eighth of the machine's memory, if that is more. Work is not limited. | The rest of that epoch's seals are reported as not checked, and those after the recovery are checked as usual. Under a draft, that rest is left to a later scan. |

Wide changes, and the sizes of the changes that fall, may each take that much memory. One step may take a quarter of what is left. A seal that is not checked is called neither true nor false, and a change that may have relied on it is shown as in doubt. To try such seals with more memory, scan in a new directory.
