# Where a cold replay's cores wait

## The problem

At 60 million changes `recover` [reached its first write](asking-about-the-own-copy.md#the-first-write) no sooner than 0.14.0, with only 24 to 27 of 32 cores busy. The aim was 0.95 of its time.
Timers around each wait and stage, and `/proc/stat`, showed two causes. The machine has 32 virtual EPYC cores without AVX-512, and the history is on its disk.

1. **One shard set the pace.** It had all the AS numbers, about 5% of the records' work, besides its eleventh of the addresses. It was at work for 5.7 s of 7.0, and the others for 4.2 to 4.4.
   So over 100 chunks stood behind it, scanners gave way for 40 s in all, and it worked on almost alone after the scan.
2. **Writing the own copy idles two or three cores.** Without it 28 to 30 are busy. More of Go's processors than cores does nearly as much, so we believe that blocked writes keep theirs for a while.

Scanners waited under 0.2 s in all for room or for a span, and about 5 s for reads. No goroutine of the holdings was at work for more than 0.4 s.

## Each change by itself

These are single runs, or two, on 30 million changes.

| | The scan ends, s | First update, s | Peak MiB |
|---|---|---|---|
| 11 shards, as before | 4.07, 3.91 | 5.22, 5.09 | 3,467, 3,558 |
| 14 shards, one of them only for AS numbers | 3.69, 3.65 | 4.80, 4.79 | 3,659, 3,783 |
| Those, and no scanner gives way | 3.64 | 4.86 | 3,647 |
| Those, and 216 chunks read ahead in place of 88 | 3.64 | 4.74 | 3,627 |
| Those, and `GOMAXPROCS=44` with 32 scanners | 3.52 | 4.65 | 3,943 |
| Those, and no own copy | 3.44 | 5.16 | 3,462 |

**The shard for AS numbers was kept, with 12 shards in all,** since each shard has its own copy of the holdings. It begins at 25 cores, or 17 for a replay that checks few signatures.
Fewer cores share out their records as before. A history with no AS numbers leaves that shard idle, and has as many others as it had, up to the limit of 16. Workers share records out by the same function, so their protocol has a new version.

[In turn with 0.14.0](figures.md#a-cold-recovery-in-0170) the medians give 0.94, but the three pairs give 0.98, 0.92 and 0.99. So the aim is not shown to be met. Twelve shards were not timed against 11 or 14 on a quiet host, nor on the slow shapes or on many records.

## Wrong guesses

- **Giving way was a symptom.** With 11 shards and no giving way, as few cores were busy, 299 chunks were left when the scan ended, and the peak rose by 370 MiB. That run was on a stalling host.
- **A fifth of the cores is not a fifth of the time.** Two more busy cores gained 4%, probably since they are threads of the same real ones.

## What stands in the way

Field products, SHA-256 and SHA-512 are a third of the processor time, and no other function has over 4%. The fixed steps are 1.4 s, and were left alone:

| Step | ms |
|---|---|
| To the head | 110 |
| Building the state | 140 |
| To the fence; the second look | 170; 190 |
| The record; the seed; the opening | 170; 60; 180 |
| A replica starts; adopts the seed | 50; 170 |
| Its survey, which asks again after 50 ms; the election and the witnesses' word | 75; 70 |

A goal of 0.8 needs 1.2 s more: nearly all of these, or half of them and every idle core.

## A second attempt

Two more changes were tried at 60 million changes, each alone and in turn with 0.14.0 (08adfa76, which was reverted). Its switch for more shards was not run.

| First update, s | | Of 0.14.0's, by pairs |
|---|---|---|
| 0.14.0 | 9.50, 9.30, 9.34 | |
| Unchanged | 9.09, 9.15, 8.64 | 0.96, 0.98, 0.93 |
| 12 spare processors for the blocked writes, with 32 scanners | 9.32, 9.08, 9.20 | 0.98, 0.98, 0.99 |
| `go build -pgo`, from a recovery of 6 million other changes | 8.66, 8.04, 9.67 | 0.91, 0.86, 1.04 |

So the aim of 0.95 is **still missed**: the medians give 0.97. The 3% that spare processors gained at 30 million did not recur.
The guided build gave the two best runs and the worst, on a host that withheld up to 3% of the cores. It is worth more runs, but would have every package compiled twice.

## A third attempt

A sample of the goroutines showed 26 of 32 cores busy, while 36 goroutines could run and 13 were in calls to the disk. So cores did stand idle for want of processors.
These are seconds to the first update at 60 million changes, in three rounds on one machine. All but the first row have the shorter fixed steps below.

| | Seconds | Busy cores |
|---|---|---|
| 0.14.0 | 8.13, 7.32, 7.67 | |
| No other change | 7.90, 7.31, 7.13 | 26 |
| 15 shards | 7.61, 7.13, 6.59 | 26 |
| No scanner gives way | 7.41, 6.99, 7.22 | 26 |
| 15 shards, and 6 scanners give way | 7.45, 7.51, 7.31 | 26 |
| Spans of 16 chunks | 7.68, 7.30, 7.03 | 26 |
| 40 scanners | 7.49, 7.65, 7.38 | 26 |
| 6 chunks on their way to the own copy, and not 20 | 7.72, 7.77, 7.45 | 27 |
| **`GOMAXPROCS=44`, with 32 scanners** | **7.18, 6.75, 6.73** | 29 |
| That, and 15 shards | 7.22, 7.20, 6.62 | 29 |

So a long replay now takes three spare processors for every eight cores, on 16 cores or more, unless something limits the process. Three more rounds ran on another machine:

| | Seconds | Of 0.14.0's |
|---|---|---|
| 0.14.0 | 8.31, 8.29, 8.31 | |
| The shorter fixed steps alone | 8.17, 7.82, 7.86 | 0.98, 0.94, 0.95 |
| **With spare processors, as it stands** | **7.62, 7.42, 7.09** | **0.92, 0.90, 0.85** |
| And 28 chunks on their way to the copy (878b74e5, reverted) | 8.04, 7.53, 6.98 | 0.97, 0.91, 0.84 |
| And 15 shards, with a longer backlog | 7.75, 7.37, 7.10 | 0.93, 0.89, 0.85 |

The aim of 0.95 is met, and the goal of 0.8 is not. Spare processors won all six pairs, by 5 to 10%. Why the second attempt saw nothing is not known: its host was noisier, and it had three pairs. Only 32 cores were timed.

The fixed steps were not timed one by one, and together they gave about 0.2 s:

- The seed's state is written while it is built. The fence had waited 120 ms for that.
- A new replica's survey ends with its quorum if all other witnesses have refused. It had asked those again for 100 ms.
- The changes to review are listed beside the verdicts, before the fence and after it.

About a second still follows the replay. The largest parts are reading again what the own copy lacks (0.2 s), and a replica's start (0.3 s).
