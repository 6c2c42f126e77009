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

## An outside check

A model that had not written this tried it on the real programs, with release 0.7.0 as the oracle. The lists and roots were the same from a fresh start, from progress (also 0.7.0's), in trials, on workers and after a recovery,
with a reach at and beside the start of a chunk. A forgery that was logged, or an old block that was zeroed in every source, between the audit and the fence led to a refusal.

It found two faults in a directory that had seen a recovery. `explain --rule` failed there, since it read the kept list of verdicts as a certificate. And the first plain audit after a recovery under a ruling
was a trial, since its draft seemed withdrawn. A trial now needs progress of the same epoch.

## Cost

Both replays' tables are in memory at once, and for a moment both tries. With a reach of 90% the peak rose from 4.2 to 4.9 GiB.
