# One pass for a ruling

## Problem

Under a ruling, 0.7.0 replayed the whole log a second time [without it](bugs/ruling-revives-a-proven-forgery.md), on one machine. A cold recovery of 100 million changes took 1.4 times as long and read twice the bytes,
however short the ruling's reach. Each step of drafting a ruling took longer than a cold recovery, and a real incident takes dozens of steps.

Up to the ruling's first entry the two replays are the same. But a shard that loads a state has other spans of holdings than one that followed the log, and [counts its allowance](counted-allowance.md) otherwise.
An operator and a trustee who forked in different places could then disagree, as in 0.6.0.

## Options

| Option | Outcome |
|---|---|
| List revivals from marks on what fell, with no second replay | It [misses five kinds](wide-changes.md#honest-changes-that-are-listed-with-the-forgeries). |
| Fork when the state happens to be at hand | A trial took 0.80 of the time at 30 million changes. It counted otherwise with workers or later progress. |
| Always load at the start of the ruling's chunk, and read the rest of the log again | Kept as the fallback. A reach of 90% would still pull 1.9 copies. |
| Take the verdicts of an earlier audit without a ruling | Not built. Nothing would be counted, so a trustee could give up where the operator did not. |
| **Always load there, and feed both replays from one scan** | Chosen. |

## Choices

- **The second replay borrows each chunk after the first has judged it.** A scan under the ruling only keeps more changes whole, and the cost does not depend on a change's path. The two share one seed and one number of shards.
- **It runs with the whole allowance, and is judged afterwards.** What the fallen changes leave is known only from the finished ledger. Costs only add up, so the totals tell what a smaller allowance would have given.
  Meanwhile a lower estimate of the fallen changes stops it before a flood fills its memory, and the fallback decides.
- **Without a fork, it replays up to the boundary uncounted, and loads that.** This serves later progress, a decision that moves the reach, and the replay of authority. It may use a waypoint or workers.
- **Workers stop at the boundary if it is in the last sixteenth.** Their shards give their records only at the end. The sixteenth is by arithmetic, for twelve workers, and was not timed.
- **An audit keeps the fork as a waypoint.** Dropping the lowest of them would let a few steps near the end push out all the others, so the one that is missed least goes.
- **A recovery that has tried its ruling before the fence keeps that outcome,** and uses it if the head is still the same. If the log has grown, it replays from the fork again: a count cannot go on from a state that was loaded elsewhere.
- **A trial does not hash the older entries again.** Only an audit whose draft differs from the last one's is a trial. It says so, exits 6 if it finds nothing, and the same audit again is a full one. A recovery is never a trial.
  The price: a trial misses damage inside an old segment, and replaces progress without a ruling, which a later loss [could have used](bugs/ops-given-up-entry-revives-a-forgery.md). The changes after such a loss are then listed as untried.

`TestEveryWayToARulingsStartCountsTheSameCost` compares the counts of each way on random histories, with recoveries before and after the fork.

## What each change gains

100 million changes on 32 cores, three runs of each in turn, in seconds, by `bench recover --ruling-reach P` and `--try-ruling`. The cold ruling names the log's key, so it changes no verdict. The tried one voids 276 changes.

| | 0.7.0 | One scan, and trials (2ec221bb) |
|---|---|---|
| Cold, with no ruling | 11.65, 10.96, 11.43 | 11.72, 11.05, 10.88 |
| Cold, reaching back 4% | 16.89, 14.51, 16.10 | 11.51, 11.91, 11.55 |
| Cold, reaching back 90% | 17.01, 15.30, 16.22 | 13.07, 12.78, 12.79 |
| Read from disk under a ruling, in GiB | 20.2 | 10.5 |
| A step that reaches back 4% | 14.53, 13.03, 13.53 | 3.25, 3.21, 2.96 |
| Its withdrawal | 9.69, 8.98, 8.97 | 2.43, 2.66, 2.52 |

The cold rows are the shared scan's alone. A withdrawal has no second replay, so its 6.5 s are the trial's alone: 2.4 s of hashing, and the rest documents. The other 3.8 s of a step are the fork's.

Two things came next. A step was still 0.29 of a cold recovery, so the fork no longer waits for a trie, bulky records are noted as a state is built, and a trial reads only the state that it starts from. Those three were timed only together.
And `recover` began to audit under its ruling before it fences. This host was busier.

| | 2ec221bb | 27ffe417 |
|---|---|---|
| A step that reaches back 4% | 5.09, 5.26, 3.46 | 3.66, 3.02, 2.22 |
| Cold, with no ruling | | 13.64, 14.72, 12.06 |
| Cold, reaching back 4% | | 19.53, 16.83, 18.08 |
| Cold, reaching back 90% | | 21.52, 21.00, 18.41 |

By medians a step is 0.22 of a cold recovery, and 0.27 in the worst round. But the cold ratios went from 1.05 and 1.16 to 1.33 and 1.54, against targets of 1.15 and 1.5. The audit before the fence is one pass. After it the recovery hashes the whole log again, for about 3 s,
since the intruder sees a fence coming and can destroy what was read. To skip that for a recent audit was not built, for that reason. It can go once the recovery keeps a copy of what it hashed. In these runs nothing is logged between the audit and the fence.

## Copying while the ruling is tried

In 0.10.0 a reach of 4% added about 3.4 s to 13.3. Reading the sources again after the fence took 2.3 to 2.4 s of that, at the disk's speed, and the fork most of the rest.

| Option | Outcome |
|---|---|
| Skip the second reading after a recent audit | Not built. An intruder who wipes the sources at the fence would leave a signed record whose entries are nowhere. |
| Leave the first reading in the page cache | Not built. A cached page says nothing of the source. |
| Hold the chunks in memory | Not built. It takes 10 GB more, and a crash loses them. |
| **Write them to the own copy in the background, around the page cache, and drop what the disk cannot take** | Chosen. `dd` wrote 3.2 GB/s there, and the replay proves 1. |

Hints stay out, since their file is written anew for each chunk. So does a chunk that some source failed to give: the audit after the fence reads it, and names that source.

d055112e with 100 million changes on 32 cores without AVX-512, in turn. No verdict was wrong.

| Seconds | To the first update | Of that, after the fence | Processor | Ratio of medians; target |
|---|---|---|---|---|
| No ruling | 10.93, 9.97, 10.68 | | 276, 250, 272 | |
| Reaching back 4%, with `CADASTRE_COPY_LIMIT=0` | 14.35, 13.32, 14.56 | 3.3, 3.2, 3.3 | 296, 269, 303 | 1.34 |
| With the copy | 13.48, 12.32, 12.79 | 1.6, 1.5, 1.3 | 352, 326, 347 | 1.20; 1.15, **missed** |
| Reaching back 90% | 14.29, 13.96, 13.49 | 1.5, 1.6, 1.3 | 388, 375, 376 | 1.31; 1.5 |
| A step that reaches back 4% | 2.50, 2.70, 2.67 | | | 0.2502; 0.25. The rounds gave 0.23 to 0.27. |

The copy takes 1.9 s off the second reading, and adds 0.3 to 0.8 s to the first pass. It also takes 8 GB of disk, and the command ends 7 to 10 s later, since it hashes the copy once writes have resumed.
On 4 shared cores with 7 million changes it lost: 3.68, 4.01 and 3.75 s against 3.65, 3.08 and 3.51. It stays because it halves the stop of a long log. Of the 2.1 s that a ruling still adds, about 1 s is the fork, which builds one state, loads it and builds another.

A step now writes its three states around the page cache, its findings and report beside them, and reserves its heap first. These were timed only together, on 8 shared cores with `--changes 10000000 --record-factor 10`:
2.16, 1.82 and 2.17 s became 1.59, 1.46 and 1.93. At 100 million changes, 1.8 s of a step pass before its replays end, so the goal of 1 s needs a replay that does not load every record.

## An outside check

A model that had not written this tried it on the real programs, with release 0.7.0 as the oracle. The lists and roots were the same from a fresh start, from progress (also 0.7.0's), in trials, on workers and after a recovery,
with a reach at and beside the start of a chunk. A forgery that was logged, or an old block that was zeroed in every source, between the audit and the fence led to a refusal.

It found two faults in a directory that had seen a recovery. `explain --rule` failed there, since it read the kept list of verdicts as a certificate. And the first plain audit after a recovery under a ruling
was a trial, since its draft seemed withdrawn. A trial now needs progress of the same epoch.

## Cost

Both replays' tables are in memory at once, and for a moment both tries. With a reach of 90% the peak rose from 4.2 to 4.9 GiB.
