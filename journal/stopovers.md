# A check that is killed goes on from a stopover

## Problem

If a ruling reaches past every base, a trustee reads the whole log: nine hours at 15 Mbit/s, of which its disk keeps the last fifth. A kill halfway made it [pull 1.36 logs](where-the-time-goes.md#a-ruling-that-reaches-the-first-entry), since it began again at entry 0. So did a link that failed: the replay ran to the end with holes, and the next turn threw that away.

Waypoints did not help. They lie before the ruling, since from there on two replays run, with the ruling and without it. The second could not be paused, and whether it is given up must be [the same on every machine](counted-allowance.md). That is defined by one run from the ruling's start, and shards that load a state count otherwise.

## Options

| Option | Outcome |
|---|---|
| Audit one shorter head after another, each ending in saved progress | Not built. The replay without the ruling can then be extended only on the trie, on one core, in a second pass over entries that the disk has not kept. |
| Every machine loads the state again at fixed places | Not built. It changes who gives up, and costs every audit a state at each. |
| Save only the replay under the ruling | It is what remains if the second file is damaged. The second replay then reads the whole log again, so nothing is gained. |
| Keep a window of entries on the disk, until saved progress covers them | Not built. It would spare the chunks in flight, 1% of the full size. But the copy's room belongs to the newest entries, and it frees only whole segments. |
| **Pause both, and save what the second one's count depends on** | Chosen. |

A count depends on two things that a state lacks: the shards' titles, and the cuts that they have put off. A set that runs out of memory already writes its records uncut, and counts the same afterwards. So a stopover has those records, the titles, and the totals so far. The count is then exact, and needs no upper bound.

That state is no true one, so nothing but the second replay takes it. Claims are judged by a true state, which is built once on resuming, and not counted.

## Choices

- **Only where it spares a download.** Stopovers end where the own copy has room for the rest. The board's incident and every operator's audit make none.
- **At most 64, and an eighth of the time.** The next is planned from how long the last took. No result depends on where they fall.
- **Spans of at most eight chunks.** With sixteen, a laptop of 12 GiB had no room to scan on through a pause, and its link would idle.
- **None after a hole that nobody has given up.** A dead link looks like that, and the stopover before it is the one to keep. Those that were given up are probed again before one is used.
- **Two files, named by the size.** The second replay's is synced first, then the first's, and then the stopover before is removed. A large state is written once, and the second as its differences.

## Measured

`bench incident --board --ruling-from-start --sittings 2`, with each trustee's copy bounded to a fifth or a quarter of the log. Each row is one run under a load of 130 to 290 on 32 cores, and none had a wrong verdict. The third trustee is killed halfway.

| Logs pulled | Changes | First trustee | Second | Third | Links, Mbit/s |
|---|---|---|---|---|---|
| 065199f4, with no stopovers | 6 million | 1.07 | 1.05 | 1.36 | 100, 100, 50 |
| With them | 6 million | 1.06 | 1.06 | 1.19 | 100, 100, 50 |
| With them | 20 million | 0.97 | 0.97 | 1.00 | 100, 100, 100 |

The kill cost 78 MB and 55 MB. In the first of those, half was the chunks in flight, and half those since the last stopover, which the load had made rare. Neither grows as the log does, so the aim of 1.1 is missed only where the log has a hundred chunks. At full size a kill repeats a 64th of the log, or eight stopovers' time, and under 1% in flight. That was not run.

Their cost shows where the link is no limit. A program that calls `replay` directly read the first 98 million entries of the full size from a local disk, on 4 cores, under a ruling from entry 0. Single runs:

| | Seconds | Peak MiB |
|---|---|---|
| No stopovers | 72 | 1,695 |
| Eight, of 0.7 to 3.2 s each | 81 | 2,208 |
| Going on from the last, to the same roots | 4 | 1,094 |

That state has about a fifth of the full size's records. With all of them the peak was not measured.

`TestAReplayThatIsKilledAgainAndAgainGivesWhatAnUnbrokenOneDoes` passed once with `-histories 160`, which is 100 histories.

## Left

- A swollen state gives no stopover, as it gives no waypoint.
- A second replay that is given up, or that passes the adoption of version 7 of the rules, reads the log again by itself, with no stopovers. So does `--irregular void`.
- A first sitting makes none after the first base that it is to compute.
