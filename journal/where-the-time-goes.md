# Where the time goes in the board's incident

[`bench incident --board`](../docs/drill.md#the-boards-incident) prints these tables. Rows of parties that had no step in a phase are left out here. Times are in seconds, and "done at" counts from the start of the clock.
With four parties, half have finished when the second has, and the tail is the last one alone.

**The limit** is the time in which the slowest link carries what its party cannot do without: the entries without hints, from the first or from the base on, that base, and the signatures of the updates that came meanwhile. It allows nothing for round trips, faults or computing.

Each figure is one run. No finished run had a wrong verdict among its 5,470, or, unless that is said, an update that failed before the fence.

## Before: a hundredth, with no sittings

Release 0.15.0, on 6 million changes and an import of 40,000 records, on 32 cores with a load of 30 to 70 from other work. It took **417 s**, against a limit of 323 for 606 MB at 15 Mbit/s. Writes stopped for 16.4 s. Updates took 158 ms, and the slowest 1% over 338.

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 398.6 s | operator | 30.9 | 35.5 | 7.4 | 0.0 | 67.3 (2%) | 955.8, 14.9 (2%) | 0, 0.0 | trustee-3 339.0, replies 16.6 |
|  | trustee-1 | 63.4 | 41.3 | 62.9 | 0.0 | 63.6 (4%) | 794.3, 1.4 (16%) | 0, 0.3 | trustee-3 292.1, replies 1.6, operator 0.6 |
|  | trustee-2 | 120.7 | 27.4 | 115.3 | 0.0 | 54.9 (3%) | 723.6, 0.8 (29%) | 0, 0.0 | trustee-3 248.5, replies 4.6, operator 2.7 |
|  | trustee-3 | 398.6 | 6.3 | 371.6 | 0.0 | 42.8 (3%) | 701.2, 0.1 (94%) | 0, 0.0 | replies 15.3, operator 5.4 |
| fence and draft, 3.8 s | operator | 402.4 | 1.1 | 0.0 | 0.0 | 1.2 (4%) | 1.0, 0.3 (0%) | 0, 0.0 | replies 2.7 |
| check and sign, 12.3 s | trustee-1 | 403.6 | 0.9 | 0.2 | 0.0 | 0.9 (2%) | 1.4, 1.0 (1%) | 0, 0.0 | trustee-3 10.6, replies 0.7 |
|  | trustee-2 | 406.2 | 1.2 | 0.4 | 0.0 | 1.6 (3%) | 1.6, 1.0 (2%) | 0, 0.0 | trustee-3 8.2, replies 2.4 |
|  | trustee-3 | 414.6 | 3.0 | 4.6 | 0.0 | 3.3 (7%) | 7.8, 1.0 (34%) | 0, 0.0 | replies 4.7 |
| open and serve, 2.6 s | operator | 416.6 | 0.3 | 0.0 | 0.0 | 0.3 (2%) | 0.3, 2.6 (1%) | 0, 0.0 | replies 1.7, replica 0.6 |

Half were ready after 63 s. The last was last because of its link, which was busy for 94% of its time. So no tuning could gain more than a quarter, and it had to be given less to download.

## After: the same history, with sittings

The same machine, under a load of 60 to 130. It took **93 s**, against a limit of 29.5 for 55 MB. Writes stopped for 14.5 s. Updates took 212 ms, and the slowest 1% over 434. Two earlier runs took 85 and 105 s.

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 75.2 s | operator | 36.5 | 25.5 | 6.3 | 0.0 | 44.8 (7%) | 782.2, 15.1 (8%) | 0, 0.0 | trustee-3 34.8, replies 8.7 |
|  | trustee-1 | 38.1 | 10.5 | 10.2 | 0.0 | 12.0 (4%) | 129.3, 0.3 (14%) | 0, 0.0 | trustee-3 32.4, operator 22.0, replies 0.2 |
|  | trustee-2 | 41.4 | 7.5 | 20.7 | 0.0 | 10.1 (3%) | 130.8, 0.2 (28%) | 0, 0.0 | trustee-3 30.4, operator 15.4, replies 1.2 |
|  | trustee-3 | 75.2 | 4.0 | 46.6 | 0.0 | 6.5 (2%) | 89.0, 0.1 (63%) | 0, 0.0 | replies 13.7, operator 11.0 |
| fence and draft, 6.7 s | operator | 81.9 | 1.7 | 0.0 | 0.0 | 1.7 (3%) | 1.7, 0.4 (0%) | 0, 0.0 | replies 5.0 |
| check and sign, 8.2 s | trustee-1 | 83.5 | 1.1 | 0.2 | 0.0 | 1.1 (3%) | 1.3, 1.0 (1%) | 0, 0.0 | trustee-3 6.3, replies 0.7 |
|  | trustee-2 | 85.5 | 1.0 | 0.4 | 0.0 | 1.3 (4%) | 1.7, 1.0 (3%) | 0, 0.0 | trustee-3 4.5, replies 2.3 |
|  | trustee-3 | 90.1 | 0.9 | 1.5 | 0.0 | 1.4 (4%) | 1.9, 1.0 (12%) | 0, 0.0 | replies 5.8 |
| open and serve, 2.9 s | operator | 92.1 | 0.4 | 0.0 | 0.0 | 0.4 (2%) | 0.3, 2.1 (1%) | 0, 0.0 | replies 1.6, replica 0.8 |

At this size the fixed costs show. The slowest trustee's link idles for 29 s, mostly while it settles a head: that takes 3 to 7 s at 300 ms, and is done at the start, after the kill, under the ruling and on catching up. It pulls 89 MB, because a kill loses every chunk in flight: in one run it had pulled 27 MB by then, and kept 11.

## A tenth, on a quiet machine

The machine at hand hides how much of the time is computing, and how long writes stop. So one quiet machine was borrowed, to ask how far the incident is from its limit at a tenth, and with a trustee's full load. It has 32 EPYC cores without AVX-512, 62 GiB and 31 GB of disk.

7ecb9686 took **348 s** on 60 million changes and 400,000 records, against a limit of 280 for 524 MB. Writes stopped for 18.5 s. Updates took 127 ms, and the slowest 1% over 246. All files were in memory.

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 326.6 s | operator | 111.0 | 90.6 | 35.1 | 0.0 | 678.7 (26%) | 6586.1, 71.3 (16%) | 0, 0.0 | trustee-3 185.2, replies 15.7 |
|  | trustee-1 | 118.3 | 34.5 | 112.1 | 0.0 | 94.4 (7%) | 1416.8, 0.8 (35%) | 0, 0.0 | trustee-3 179.1, operator 0.9 |
|  | trustee-2 | 129.2 | 30.5 | 117.7 | 0.0 | 76.6 (6%) | 738.9, 0.5 (36%) | 0, 0.0 | trustee-3 172.7, operator 4.4, replies 1.3 |
|  | trustee-3 | 326.6 | 8.5 | 296.0 | 0.0 | 70.3 (5%) | 556.7, 0.1 (91%) | 0, 0.0 | replies 15.3, operator 6.7 |
| fence and draft, 5.3 s | operator | 331.9 | 2.6 | 0.0 | 0.0 | 4.4 (10%) | 1.2, 0.3 (0%) | 0, 0.0 | replies 2.7 |
| check and sign, 12.9 s | trustee-1 | 333.2 | 1.8 | 0.2 | 0.0 | 3.5 (7%) | 1.4, 1.0 (1%) | 0, 0.0 | trustee-3 10.5, replies 0.4 |
|  | trustee-2 | 335.1 | 1.8 | 0.4 | 0.0 | 3.5 (7%) | 1.4, 1.0 (2%) | 0, 0.0 | trustee-3 8.9, replies 1.9 |
|  | trustee-3 | 344.8 | 4.4 | 4.1 | 0.0 | 6.7 (13%) | 6.8, 1.0 (28%) | 0, 0.0 | replies 4.5 |
| open and serve, 3.5 s | operator | 347.3 | 0.8 | 0.0 | 0.0 | 0.8 (3%) | 0.4, 4.6 (1%) | 0, 0.0 | replies 1.8, replica 0.9 |

**The table showed a fault.** In "check and sign", the slowest trustee pulled 6.8 MB where the others pulled 1.4. A waiting check said `ready` at the head with which its long download had begun, so all that was logged since was fetched while writes were stopped. At full size that would be 40 minutes of updates, or over half a minute of the stop. Since 00285449 it catches up first, until a turn is short.

## The tenth again

The same commands on fbbc6587, on a second such machine, which had AVX-512. It took **361 s**, or 1.29 times the limit. Writes stopped for **10.4 s**. Updates took 122 ms, and the slowest 1% over 230.

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 347.8 s | operator | 93.7 | 62.5 | 46.1 | 0.0 | 531.2 (19%) | 6596.6, 73.1 (15%) | 0, 0.1 | trustee-3 222.8, replies 16.3 |
|  | trustee-1 | 97.2 | 35.5 | 94.1 | 0.0 | 81.3 (6%) | 1189.5, 1.0 (27%) | 0, 0.0 | trustee-3 217.2, operator 1.0 |
|  | trustee-2 | 110.7 | 28.9 | 99.4 | 0.0 | 58.3 (4%) | 623.6, 0.7 (29%) | 0, 0.0 | trustee-3 210.6, operator 5.4, replies 3.5 |
|  | trustee-3 | 347.8 | 7.7 | 309.0 | 0.0 | 54.1 (4%) | 580.6, 0.1 (89%) | 0, 0.0 | replies 24.9, operator 6.1 |
| fence and draft, 4.2 s | operator | 352.0 | 1.5 | 0.0 | 0.0 | 2.6 (8%) | 1.2, 0.3 (0%) | 3, 0.0 | replies 2.7 |
| check and sign, 6.0 s | trustee-1 | 352.9 | 1.1 | 0.2 | 0.0 | 2.3 (10%) | 1.2, 1.0 (2%) | 0, 0.0 | trustee-3 4.4, replies 0.3 |
|  | trustee-2 | 354.9 | 1.3 | 0.3 | 0.0 | 2.4 (10%) | 1.5, 1.0 (4%) | 0, 0.0 | trustee-3 2.7, replies 1.7 |
|  | trustee-3 | 358.0 | 1.0 | 1.4 | 0.0 | 2.6 (11%) | 1.7, 1.0 (15%) | 0, 0.0 | replies 3.6 |
| open and serve, 2.9 s | operator | 359.9 | 0.6 | 0.0 | 0.0 | 0.6 (3%) | 0.4, 5.7 (2%) | 0, 0.0 | replies 1.5, replica 0.8 |

Half were ready after 97 s, and the tail of 237 s is one trustee's link. The 81 s over the limit are 30 for bytes that it need not have pulled, 8 of computing alone, 31 of idling, and the 13 after it had signed the fence. The run is 13 s longer than the first: the catching up moved 7 s out of the stop and adds a turn, and the liar was asked more often.

**What stands in the way** is that link, busy for 89% of the phase with entries of which two thirds are signatures. Only fewer bytes can gain more than a quarter. In the stop, it is round trips: 7.8 s of the last three phases' 13.1.

## A first try at the full size

Its log takes 62 GB, and neither machine had the room. A trustee's work does not depend on the log's age, so one year at the full rate was tried: 100 million changes and 4 million records, on 00285449. **The borrowed machine was lost before the end, with its files.** The cause is unknown. It had 43 GiB free at the last reading, 26 minutes into the clock, which showed this:

| Party | Reached | MB pulled | MiB at most, in the readings seen | MB on disk |
|---|---|---|---|---|
| Operator | The fence drafted after 7.3 min | 35,863 | 3,881 | 4,611 |
| 100 Mbit/s | The download done after about 6 min, at 4,532 MB | 5,147 | 3,709 | 6,774 |
| 50 Mbit/s | The download done after about 13 min | 4,693 | 3,130 | 6,768 |
| 15 Mbit/s | Past both faults, at its link's full rate | 2,844 | 3,308 | 2,739 |

At that rate the last needed about 42 minutes in all. Ten times the tenth's limit, and its other 81 s, make 48: the six-year history has a larger base. Both are estimates.

Two things there deserve a look:

- The operator's disk of 7.8 GB had no room for its own copy, so it pulled the log of 10 GB three times: for the audit, the ruling, and the check before the fence. At full size that would be half an hour.
- While the lying mirror lived, a party that only followed the log pulled 1.3 MB a second, and the operator 4.6. After its death they pulled 0.13 and 0.8. The cause was not looked for.

## The full size

Release 0.16.0's `cadastre`, with files carried by hand, on 600 million changes, 4 million records and a log of 64.4 GB. The 32 cores were shared with builds and tests, under a load of 60 to 250, and the run had the highest priority.
It took **2,794 s, or 46.6 minutes**, against a limit of 2,562 for 4,803 MB. Writes stopped for **16.3 s**. All 555,480 updates were saved, in 140 ms, and the slowest 1% in over 360.

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 2770.8 s | operator | 1025.6 | 952.4 | 406.6 | 1.2 | 6901.2 (31%) | 68701.9, 1776.2 (20%) | 20705, 14.5 | trustee-3 1323.4, replies 87.2 |
|  | trustee-1 | 1101.1 | 432.7 | 601.9 | 1.6 | 880.5 (8%) | 7624.8, 8.4 (22%) | 6532, 6.0 | trustee-3 1353.9, operator 380.6, replies 0.1 |
|  | trustee-2 | 1142.8 | 308.9 | 1109.5 | 0.2 | 640.7 (6%) | 6952.8, 4.1 (40%) | 4199, 2.0 | trustee-3 1342.3, operator 8.4, replies 1.5 |
|  | trustee-3 | 2770.8 | 62.6 | 2672.6 | 0.0 | 429.1 (4%) | 5032.3, 0.5 (97%) | 1774, 2.5 | replies 27.2, operator 8.3 |
| fence and draft, 11.9 s | operator | 2782.8 | 8.5 | 0.0 | 0.0 | 17.3 (18%) | 1.9, 0.9 (0%) | 167, 0.6 | replies 3.4 |
| check and sign, 6.5 s | trustee-1 | 2784.2 | 5.5 | 0.2 | 0.0 | 7.2 (28%) | 1.2, 1.0 (1%) | 0, 0.0 | replies 0.4, trustee-3 0.4 |
|  | trustee-2 | 2784.9 | 4.9 | 0.4 | 0.0 | 6.4 (25%) | 1.2, 1.0 (3%) | 0, 0.0 | replies 0.9, trustee-3 0.4 |
|  | trustee-3 | 2789.3 | 1.5 | 1.4 | 0.0 | 2.0 (8%) | 1.6, 1.0 (13%) | 0, 0.0 | replies 3.6 |
| open and serve, 4.6 s | operator | 2792.6 | 0.7 | 0.0 | 0.0 | 0.7 (2%) | 0.4, 5.9 (1%) | 0, 0.0 | replies 2.6, replica 1.2 |

| Party | MB pulled | Peak MiB | Peak MB on disk |
|---|---|---|---|
| Operator | 69,598 | 6,679 of 32,768 | 71,698 |
| 100 Mbit/s | 7,627 | 6,583 of 12,288 | 11,148 of 20,000 |
| 50 Mbit/s | 6,955 | 6,046 | 11,172 |
| 15 Mbit/s | 5,035 | 6,039 | 9,106 |
| The sitting, at 15 Mbit/s | 2,964, and 1,839 sent | 5,508 | 7,550 |

The fixed costs that made a hundredth take three times its limit are 9% here. The slowest link was busy for 97% of the wait, and the liar and the kill together cost it under 230 MB. The others were ready after 19 minutes, of which the operator's first audit took 16.
**So the goal of 35 minutes cannot be met with these bytes.** The guess from the first try, 48 minutes, was close. Its readings of memory were not: the peaks are nearly twice those.

Of the stop, the operator took 5.2 s to draft the record, the slowest trustee 6.5 to check it, and the opening 4.6.

**The sitting took 44.2 minutes:** 4 for the base, 23 for the entries, and 17 to send the mirrors four bases. It had the most to do, as the last of its quorum. Its vouches were published after 27 minutes.
The first sitting, on all cores and with no link, replayed 551 million changes in 112 s. It peaked at about 8 GB of memory and 12 GB of disk.

**What did not go well came after the clock.** A member's `watch` from before the incident was stopped after 3 minutes and 192 MB, and so was a bystander's whole history, after 11 MB. The victim's took 95 s and 15.5 MB.

### How it was made to fit

The log left 12 GB of disk, and the run could have 55 GB of memory. It peaked at 47, with its files in memory.

| What | Its size | Where it went |
|---|---|---|
| The operator's copy, and the new replica's | 64 GB each | In memory, where `--link-copies` replaces each segment by a link to the mirrors' once it has been downloaded and written. |
| Each trustee's directory | Up to 11 GB | A tmpfs of 20 GB, linked likewise. A script shrank it each second by what the links had freed, so the kernel enforced the limit on all that was written. Nothing enforced the 12 GiB but `GOMEMLIMIT`. |
| The first sitting's 16 bases | 9 GB for each sitter and mirror | One directory for the three sitters. The mirrors got only the pieces that a check can use. |
| The timed sitting's mirrors | 1.8 GB of bases each, and 1.6 of index that they build again | The script linked equal files. |

Wrong guesses:

- The generator asked for 109 GB, since it counted every attack but the standard one at 175 bytes a change.
- The first sitting was expected to take a quarter of an hour, and the copying of its pieces no time. The copy packs them tightly, which took three minutes a base on one core, and cost a restart.

## A tenth, through the mailbox

9232e83b, with `trustee attend`, under a load of 150 to 300, and on 24 cores. It took **372 s** against a limit of 280, and writes stopped for **9.0 s**. No file was carried, where the same steps by files carry 15.

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 359.5 s | operator | 226.7 | 186.4 | 45.1 | 0.1 | 618.1 (21%) | 6473.0, 69.6 (14%) | 0, 6.4 | trustee-3 112.0, replies 15.8 |
|  | trustee-1 | 237.7 | 46.8 | 45.8 | 0.3 | 72.0 (5%) | 579.8, 1.2 (13%) | 0, 2.7 | operator 164.7, trustee-3 101.0, replies 0.8 |
|  | trustee-2 | 238.8 | 43.0 | 91.8 | 0.0 | 69.2 (5%) | 581.9, 1.1 (26%) | 0, 0.0 | operator 120.2, trustee-3 102.5, replies 2.0 |
|  | trustee-3 | 359.5 | 14.8 | 318.7 | 0.0 | 52.2 (4%) | 607.3, 0.8 (90%) | 0, 0.2 | operator 15.8, replies 10.1 |
| fence and draft, 4.9 s | operator | 364.4 | 1.5 | 0.0 | 0.0 | 2.1 (5%) | 1.3, 0.4 (0%) | 0, 0.0 | replies 3.2, trustee-2 0.2 |
|  | trustee-1 | 359.7 | 0.7 | 0.1 | 0.0 | 0.8 (4%) | 0.9, 0.0 (2%) | 0, 0.0 | operator 4.0, replies 0.1 |
|  | trustee-2 | 359.7 | 0.4 | 0.1 | 0.0 | 0.5 (2%) | 0.6, 0.0 (2%) | 0, 0.0 | operator 4.2, replies 0.2 |
|  | trustee-3 | 359.5 | 0.1 | 0.1 | 0.0 | 0.1 (1%) | 0.3, 0.0 (3%) | 0, 0.0 | operator 4.4, trustee-2 0.2 |
| check and sign, 4.1 s | trustee-1 | 365.1 | 1.1 | 0.1 | 0.0 | 1.8 (11%) | 1.9, 0.1 (4%) | 0, 0.0 | trustee-3 2.6, replies 0.3 |
|  | trustee-2 | 367.0 | 1.2 | 0.2 | 0.0 | 1.6 (10%) | 1.4, 0.1 (6%) | 0, 0.0 | replies 2.0, trustee-3 0.7 |
|  | trustee-3 | 368.4 | 0.8 | 0.7 | 0.0 | 0.9 (5%) | 1.2, 0.0 (16%) | 0, 0.0 | replies 2.6 |
| open and serve, 3.3 s | operator | 371.0 | 0.5 | 0.0 | 0.0 | 0.6 (2%) | 0.4, 1.7 (0%) | 0, 0.0 | replies 2.0, replica 0.7 |

The load made the operator's audit take 208 s, against 94 for all its steps on the quiet machine, so the times do not compare with those above. The bytes do. The quickest trustee pulled 584 MB and not 1,190, since its wait now fetches back only to the sitting before the last. The slowest pulled 610, and not 581.

## The full size, through the mailbox

ea71b545, with `trustee attend`, under a load of 30 to 140, at no special priority. It took **2,840 s, or 47.3 minutes**, against a limit of 2,562. Writes stopped for **22.0 s**. None of 5,470 verdicts was wrong, and no file was carried. All 563,504 updates were saved, the slowest in 1.9 s. A mirror falsified 4,486 replies and died after 862 s, and the slowest trustee's check was killed after 1,286.

| Party | Ready at, s | MB pulled | Peak MiB | Peak MB on disk | CPU s |
|---|---|---|---|---|---|
| Operator | 1,304 | 69,900 | 6,872 | 49,985 | 6,272 |
| 100 Mbit/s | 1,393 | 6,545 | 6,627 | 10,453 | 765 |
| 50 Mbit/s | 1,436 | 6,479 | 6,776 | 10,752 | 719 |
| 15 Mbit/s | 2,802 | 5,102 | 6,075 | 8,606 | 489 |
| The sitting, at 15 Mbit/s | 2,674 | 2,964, and 1,839 sent | 5,447 | 7,550 | 611 |

The slowest link was again busy for 97% of the wait, so only fewer bytes would help. From the signatures to the fence took 14.9 s, while writes went on. The draft of the record then took 14.0, the checks 4.5, and the opening 3.4. Why those two steps are slower than by files was not traced: the operator spent 20 s of them awaiting replies, with a mirror dead and twelve witnesses down.

The bench now links the copies by itself, so no script was needed. Nothing enforced a trustee's 20 GB this time. With its files in memory, the run held about 45 GB.

**After the clock,** the trustees took 275 s to publish their base. A member at 15 Mbit/s then listed a bystander's whole past in 14.9 s and 11.0 MB, and the victim's 5,911 changes in 30.3 s and 11.7 MB. The aim allows 10 MB and 2 kB a change. Only 350 entries name the bystander, but it also gets others' changes to numbers that it has sold, and this run did not print their number. A bystander's list in the same log had [9,234 changes](many-members-at-once.md) in 9.4 MB before the recovery. A watch from before the incident took 41 s and 67 MB. On 0.16.0, the first and the last had not finished in 3 minutes.

## The full size, before and after the dense form

Both ran on one history, one after the other, on a machine that other work kept at a load of 30 to 300. Their files were in memory, and the operator's file system was large enough for it to keep the whole log.
The first had no priority for its first 21 minutes, in which its operator was starved. That did not delay the slowest trustee, whose link was full.

| | 0.19.0 | 6de22aa5 |
|---|---|---|
| **To the first update** | **2,786 s, or 46.4 minutes** | **2,160 s, or 36.0 minutes** |
| The limit, for the bytes of that form | 2,562 s | 2,041 s |
| Writes stopped | 8.8 s | 8.2 s |
| The slowest trustee: MB pulled; needed; CPU s | 5,083; 4,803; 465 | 3,907; 3,826; 733 |
| The others' MB | 6,522 and 6,467 | 5,027 and 4,760 |
| A sitting at 15 Mbit/s: s; MB in; out | 2,683; 2,967; 1,839 | 2,320; 2,267; 1,843 |
| Updates saved; refused | 555,336; 0 | 429,971; 390 |
| Wrong verdicts of 5,470 | 0 | 0 |

The second run's drill, mirrors and sitting were of 86f37b49. Its mirrors made their caches in 209 s before the clock, with up to 698 s of CPU and 4.4 GB each.
Its first refusal came when no witness had answered a round. That was about when the machine was short of memory, and other programs stalled for seconds too. We did not show that this was the cause.

Before:

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 2772.8 s | operator | 1538.8 | 1355.3 | 461.7 | 25.7 | 5926.5 (27%) | 67161.5, 639.8 (19%) | 19877, 82.2 | trustee-3 908.0, replies 22.2 |
|  | trustee-1 | 1662.3 | 390.0 | 513.0 | 3.4 | 689.7 (6%) | 6518.7, 9.4 (19%) | 6541, 15.3 | operator 974.3, trustee-3 890.4, replies 1.8 |
|  | trustee-2 | 1689.4 | 322.2 | 1021.8 | 7.3 | 645.5 (6%) | 6463.7, 9.8 (37%) | 6527, 20.1 | trustee-3 876.5, operator 541.3, replies 3.7 |
|  | trustee-3 | 2772.8 | 51.8 | 2680.6 | 0.9 | 354.8 (3%) | 5080.3, 5.5 (98%) | 2645, 10.0 | operator 27.4, replies 12.1 |
| fence and draft, 6.4 s | operator | 2779.3 | 4.2 | 0.0 | 0.0 | 10.1 (20%) | 2.0, 1.1 (0%) | 205, 0.1 | replies 2.2 |
|  | trustee-1 | 2773.1 | 1.0 | 0.0 | 0.0 | 1.5 (6%) | 0.5, 0.0 (1%) | 0, 0.0 | operator 5.4 |
|  | trustee-2 | 2773.1 | 1.1 | 0.1 | 0.0 | 1.2 (5%) | 0.6, 0.0 (2%) | 0, 0.0 | operator 5.0, replies 0.2 |
|  | trustee-3 | 2772.9 | 1.2 | 0.4 | 0.0 | 1.4 (5%) | 0.7, 0.0 (6%) | 2, 0.0 | operator 4.6, trustee-2 0.2 |
|  | trustee-1 | 2780.4 | 2.9 | 0.1 | 0.0 | 5.1 (37%) | 1.8, 0.1 (4%) | 0, 0.0 | replies 0.5 |
|  | trustee-2 | 2781.6 | 1.9 | 0.2 | 0.0 | 3.2 (23%) | 1.4, 0.1 (6%) | 0, 0.0 | replies 1.4 |
|  | trustee-3 | 2782.7 | 0.8 | 0.6 | 0.0 | 1.0 (7%) | 1.1, 0.0 (17%) | 0, 0.0 | replies 2.1 |
| open and serve, 2.8 s | operator | 2784.9 | 0.7 | 0.0 | 0.0 | 0.8 (4%) | 0.4, 1.8 (1%) | 0, 0.0 | replies 1.5, replica 0.6 |

After:

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 2148.3 s | operator | 747.8 | 516.8 | 487.3 | 58.2 | 5579.0 (32%) | 69471.6, 656.0 (26%) | 20309, 104.3 | trustee-3 1043.4, replies 42.6 |
|  | trustee-1 | 819.1 | 309.9 | 395.8 | 33.3 | 843.0 (10%) | 5023.0, 6.5 (19%) | 6645, 46.4 | trustee-3 1061.6, operator 346.3, replies 1.4 |
|  | trustee-2 | 831.3 | 248.8 | 758.4 | 6.7 | 696.6 (8%) | 4756.5, 5.1 (35%) | 4238, 18.1 | trustee-3 1084.1, operator 45.0, replies 5.3 |
|  | trustee-3 | 2148.3 | 38.7 | 2074.6 | 5.8 | 624.2 (7%) | 3903.2, 1.5 (97%) | 852, 27.5 | replies 20.8, operator 8.4 |
| fence and draft, 5.7 s | operator | 2154.1 | 3.3 | 0.0 | 0.0 | 10.5 (23%) | 1.4, 0.6 (0%) | 190, 0.2 | replies 2.2, trustee-2 0.2 |
|  | trustee-1 | 2148.5 | 0.9 | 0.0 | 0.0 | 1.2 (5%) | 0.5, 0.0 (1%) | 0, 0.0 | operator 4.7, replies 0.1 |
|  | trustee-2 | 2148.6 | 1.1 | 0.1 | 0.0 | 1.4 (6%) | 0.9, 0.0 (2%) | 0, 0.0 | operator 4.4, replies 0.1 |
|  | trustee-3 | 2148.4 | 1.0 | 0.3 | 0.0 | 1.2 (5%) | 0.6, 0.0 (6%) | 0, 0.0 | operator 4.2, trustee-2 0.2 |
|  | trustee-1 | 2155.4 | 2.7 | 0.1 | 0.0 | 5.0 (41%) | 1.4, 0.1 (4%) | 0, 0.0 | replies 0.2 |
|  | trustee-2 | 2155.8 | 2.2 | 0.1 | 0.0 | 4.0 (32%) | 1.0, 0.1 (5%) | 0, 0.0 | replies 0.7 |
|  | trustee-3 | 2157.1 | 0.9 | 0.5 | 0.0 | 1.2 (9%) | 0.9, 0.0 (15%) | 0, 0.0 | replies 1.7 |
| open and serve, 3.0 s | operator | 2159.5 | 0.9 | 0.0 | 0.0 | 1.0 (4%) | 0.4, 1.8 (0%) | 0, 0.0 | replies 1.5, replica 0.6 |

Half of the parties were ready after 819 s, and the last after 2,148. So the tail is the slowest link alone, which was busy for 97% of it.
Of the 1,176 MB that went, [the dense form](dense-coding.md) accounts for 976, by the two limits. The other 200 are [waste](waste.md), which fell from 280 MB to 80, and polling for ten minutes less. Those were not separated, and the kill's timing also moves them.

The stop of 22 s in the earlier run did not come back in either. Its operator had kept only 50 GB of the log, so the mirrors probably hashed the rest.

### What stands in the way

The run is within 6% of its limit, so work on its speed ends here.

| Wait | What bounds it | The measurement |
|---|---|---|
| The incident | Signatures and seals' roots, which the tree's hashes cover. Fewer would need a new format of log or record. | About 3,050 of the 3,826 MB |
| A sitting | It sends the mirrors its bases in the stored form. | 1,843 MB, or 16 of its 39 minutes |
| A spare signer | Its link. The full size was not run again. | 3,826 MB need 5.1 minutes at 100 Mbit/s. A tenth took [51 s, and 57 before](dense-cache.md#a-tenth). |

A ruling from the first entry and the longer history were not run again either.

## A ruling that reaches the first entry

`--ruling-from-start`, at a hundredth. Each trustee's copy was bounded to 150 MB, a quarter of the log, as its disk would at full size. The third is the one whose check is killed.

| Logs pulled | First trustee | Second | Third | Links, Mbit/s |
|---|---|---|---|---|
| 0.16.0, by files | 1.28 | 1.11 | 1.39 | 100, 50, 15 |
| 065199f4, attending | 1.07 | 1.05 | 1.36 | 100, 100, 50 |

So the log comes once, **unless the check is killed.** The restart began at entry 0, and the copy keeps only the newest entries, so it pulled all the old ones again. In the first row the load made 459 updates fail. A run at a tenth was stopped unfinished, for want of time. [Stopovers](stopovers.md) have since cured the kill.

## A signer vanishes

With `--spare-link 100@30ms`, the first trustee is killed once the fence is sent, and a fourth starts with a key and the trust file. At a hundredth, on 0.16.0 by files, it pulled 70 MB, and writes stopped for 20.0 s.

At full size, 4fa8e99a attended through the mailbox, under a load of 60 to 300. There was no time for the link of 15 Mbit/s again, so the three had 100, 50 and 50. They were ready after 18.3 minutes. Writes then stopped for **400 s**, in which the spare pulled 4,828 MB with its link busy for 98% of its check. It peaked at 7,089 MiB, and 9,579 MB of disk. No file was carried.

| Phase | Party | Done at | Computing | On link | On disk | CPU s (of cores) | MB in, out (of link) | Disk MB, I/O wait | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| get ready, 1099.8 s | operator | 974.1 | 502.3 | 477.3 | 0.5 | 4493.8 (51%) | 66122.2, 568.2 (48%) | 20250, 12.9 | trustee-3 91.6, replies 28.2 |
|  | trustee-1 | 1046.3 | 104.4 | 495.0 | 0.1 | 347.4 (8%) | 6217.4, 2.7 (45%) | 6512, 2.0 | operator 456.9, trustee-3 42.7, replies 0.7 |
|  | trustee-2 | 1094.2 | 74.6 | 973.9 | 0.0 | 336.3 (8%) | 6117.9, 2.5 (89%) | 6517, 3.6 | operator 43.3, trustee-3 4.6, replies 3.3 |
|  | trustee-3 | 1099.8 | 75.3 | 976.3 | 0.0 | 330.2 (8%) | 6142.3, 2.5 (89%) | 6512, 3.3 | operator 39.8, replies 8.3 |
| fence and draft, 6.4 s | operator | 1106.2 | 3.3 | 0.0 | 0.0 | 8.2 (16%) | 1.8, 0.8 (0%) | 9, 0.0 | replies 2.8, trustee-2 0.2 |
|  | trustee-1 | 1100.0 | 1.2 | 0.0 | 0.0 | 1.3 (5%) | 0.7, 0.0 (1%) | 0, 0.0 | operator 5.0, replies 0.1, trustee-2 0.1 |
|  | trustee-2 | 1100.1 | 1.2 | 0.1 | 0.0 | 1.3 (5%) | 0.6, 0.0 (2%) | 0, 0.0 | operator 4.9, replies 0.2 |
|  | trustee-3 | 1099.8 | 0.3 | 0.1 | 0.0 | 0.3 (1%) | 0.5, 0.0 (1%) | 0, 0.0 | operator 5.7, trustee-2 0.2 |
| check and sign, 393.6 s | trustee-2 | 1109.3 | 23.7 | 14.3 | 0.0 | 31.6 (2%) | 88.5, 2.7 (4%) | 0, 0.0 | spare 353.4, replies 2.1 |
|  | trustee-3 | 1110.6 | 21.4 | 10.7 | 0.0 | 29.1 (2%) | 65.5, 2.1 (3%) | 0, 0.0 | spare 358.6, replies 3.0 |
|  | spare | 1499.8 | 8.1 | 384.7 | 0.0 | 162.5 (10%) | 4824.1, 0.8 (98%) | 0, 0.2 | replies 0.8 |
| open and serve, 3.8 s | operator | 1502.6 | 0.9 | 0.0 | 0.0 | 0.9 (3%) | 0.4, 1.9 (0%) | 0, 0.0 | replies 2.1, replica 0.8 |

Each of the first three pulled 6.2 GB, where 4.8 would do. The first had waited with the entries back to the base at 645,922,816, whose pieces the drill does not keep. So it fetched the newest base meanwhile, and that of the ruling afterwards.

## With 3.3 times the history

Six years of 20 million changes and 400,000 records, against twenty of 66 million and 440,000. Both ran at once on the loaded machine, in 180 and 266 s.

| Trustee | MB pulled | Peak MiB | Peak MB on disk |
|---|---|---|---|
| 100 Mbit/s | 675, then 2,392 | 1,026, then 1,206 | 904, then 2,670 |
| 50 Mbit/s | 359, then 1,225 | 981, then 1,143 | 678, then 1,508 |
| 15 Mbit/s | 230, then 414 | 1,087, then 1,030 | 465, then 697 |

What a trustee needs did not grow, but for the larger state: 200 MB, then 212. **What it pulls did.** Until the ruling comes it fetches entries backwards, and the ruling waits for the operator's replay of the whole log, which took 52 s, then 191. That fetching stops at 2^26 entries, which no scale model reaches. At full size that is 209 days, where the base lies 150 to 176 back, so by arithmetic the growth is at most 1.4 times. It was not measured.

## How the past is staged

- **Sittings** run against witnesses and mirrors that are cut back to that day. They share the history's segments by hard link, so a day costs under half a minute to set up. Only a folder of bases is carried on. Three are held, or two at full size, and not 24: the first reads the whole log, as an existing registry's does, and the base in use is then one that was computed from a base.
- **The timed sitting** is the last trustee's again, from an empty directory, before that day's mirrors as two trustees had left them. It runs beside the incident, since it takes as long.
- **The upkeep and the updates** are real, at a replica that goes on from the generated log. So the head is not known beforehand. The judge takes it from the recovery, demands every receipt and nothing unsent inside it, and applies those changes to the planted state by the plain rules.
- **Days are shares of the log.** Stretching the simulated clock to six years at any size was considered and not built. A burst of 2,000 changes would then outlast a transfer's 30 days in a small history, and the witnesses' clocks would not shrink with it.
- **Faults go by the slowest trustee's bytes,** and not by the clock, so they strike at the same point at any size and speed.

Wrong guesses:

- The 12 witnesses were down from the start. The upkeep rightly refused to write the first record with bases while so many were silent, so they now go down after it.
- Histories with `--records` were generated for the large runs. One core carries their state, which made 90,000 entries a second on the borrowed machine. Without an import it made 700,000, and the brief's proportions are that generator's defaults anyway.
