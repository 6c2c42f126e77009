# Workers under a ruling, and from saved progress

## Problem

Workers could only replay from the founding, and count nothing. So the coordinator ran the [replay without a ruling](ruling-fork.md), and any replay that went on from saved progress. It also hashed the older entries again, which meant pulling the whole log from the workers' disks.
One machine hides that, since its coordinator has all 32 cores. With 60 million changes and a ruling that reaches back 90%, it took 85 s of processor time, against 12 without a ruling.

## Options

Processor times are the workers', for 20 million changes on a shared Zen 5 machine, in one run each. A plain replay takes about 25 s.

| For the second replay | Outcome |
|---|---|
| Workers start from a state, scan the log again, and send whole values (2b96803b) | About 20 s, and 0.85 of the first replay's wall time. Whole values were meant to keep the count exact. They made 37 bytes a change of 13. |
| **They take over the batches and the ordered entries of the first** (85183360) | **Chosen.** About 6 s, but 0.67 of the wall time, since only a third of the cores had a shard. |
| And one shard for each core, in both replays (609692cd) | 0.39 of the wall time there, and 0.28 on twelve workers |
| Two sets of shards on one scan at once, as on one machine | Not built. The second would run before the fallen changes are known, and so need its own guard against a flood. |

| For hashing the log again after the fence | Seconds of processor time |
|---|---|
| Each worker hashes what its disks hold | 6.6 |
| And recognises by a fingerprint what it has scanned itself (42ba7b4e) | 4.0, since workers that share a disk got each other's chunks |
| And is given those chunks first (609692cd) | Not profiled. The step took 0.35 s, against 0.75. |

At 600 million changes on 32 machines that step takes 1.2 s.

## Choices

- **The fleet always stops where the ruling begins.** Both replays go on from the state there. That costs one more build, and replaces the second replay of the entries before it.
- **A rest of under eight entries a record stays on the coordinator.** Each record must go to a worker and come back. The eight is by arithmetic, and was not timed.
- **Each shard has a brake of its own, with a share of the allowed bytes.** The coordinator adds up their counts. A shard that passes its share decides nothing: the coordinator then replays alone.
- **Placeholders stay.** They changed a count only where the rules join equal pieces, and that was [a bug](bugs/workers-void-a-change-for-unjoined-pieces.md) in any replay.

## Result

Twelve workers of two cores, 60 million changes, 32 cores without AVX-512, at a0e0272e. The host withheld a quarter or more of the cores in the first round.

| Seconds to the first update | Three rounds | The coordinator's processor time | Before, one run | Two cores alone, one run |
|---|---|---|---|---|
| No ruling | 12.1, 7.6, 7.3 | 11 to 15 | 8.8; 12 | 81.7, and 77.7 on another machine |
| 0.7.0, in turn with those | 15.0, 7.6, 8.4 | 10 to 17 | | |
| A reach of 4% | 17.3, 9.9, 10.1 | 25 to 42 | 11.8; 68 | |
| A reach of 90% | 18.3, 11.4, 12.1 | 15 to 23 | 13.8; 85 | 85.0 |

By medians that is 10.8 times two cores without a ruling, and 7.0 with the long one. In the first round it was 6.7 and 4.6. **The first ratio is the history's doing, and no change of ours:** at 20 million changes it was 6.6, since about 1.7 s are fixed.
Of a ruling's 4 s, 1.5 are the second reading of the log from one disk. "Before" is from another machine, and not in turn.

| One of the twelve fails after 4 s: one run each, in the three rounds | 0.7.0 | a0e0272e |
|---|---|---|
| Killed | 13.7 | 12.5 |
| Frozen | 9.7 | 9.7 |
| At a tenth of its speed | 14.5 | 11.9 |

With many records (`--changes 15000000 --records 1500000 --holders 9000`) the twelve took 6.1, 6.6 and 5.5 s at f1b45073, in turn with 11.0, 9.0 and 8.4 s for 0.7.0. Two cores took 32.7 s, so that is only 5.4 times.
The gain on 0.7.0 is [from before](many-records.md): the coordinator builds that state in 0.3 s, and no import passes through it.

## Seals

Their check used no workers until [0.11.0](seals-on-workers.md).
