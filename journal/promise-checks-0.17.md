# The checks of the promises for 0.17.0

A model that wrote none of the checked code ran [the recorder](../recorder/README.md) with 5 replicas and 3 mirrors.
The machine had 32 cores and was shared, with a load between 50 and 370. The runs had high priority. These are all of them.

## What is promised

| Promise | Checked |
|---|---|
| P1 to P5, Outcomes, Watching, Following, Routes and Progress | In every run, as far as its faults reach |
| Writes take under 2 s while witnesses are down, slow or lying | `bad-witnesses` |
| Replicas that start at any time, on any disk, elect a leader unaided | `ragged-start`, `voters-restart`, `far-restart`, `all-old-mid-round` |
| New: a recovery or an upkeep goes through the mailbox, through kills. A trustee is shown the commander's words, signs only after a yes, and ends with the new epoch in its trust file. | `mailbox-robbery`, `mailbox-upkeep` |
| New: a follower's Atom feed lists every saved change of a holder, and a forgery only as undone | From run c on |
| New: SIGHUP stops no server and no monitor | `hangups` |
| A check starts from the newest base that the ruling does not reach, and comes to the operator's roots | `sat-robbery`, `sat-recovery`, `checked-recovery` |
| Nodes upgrade one at a time from 0.14.0 | `upgrade`, `upgrade-storm` |
| The page, offline trustees, a mirror that forges letters, a new certificate at SIGHUP, the values in a feed's entries, the bytes that a check fetches, held-back orders, a limping leader, and the brief's scale | No |

## The runs

After `make build`, each is `PATH=$PWD/bin:$PATH recorder/run -port 24000 -witnesses 40 -reads 60 -updates 30` and the flags below. `OLD14` and `OLD16` hold those releases' programs.
Runs a to i were on 2bfb7d65, j to m on ab393870, n to p on 7cb3d26e, and q and r on 270100d6.

| Run | Flags | Operations | Violations |
|---|---|---|---|
| a | `-faults sitting,upkeep,storm,all-old-mid-round,bad-witnesses,lying-mirror,far-restart,leader,any-three,sitting-storm,sat-robbery,sitting,sat-recovery` | 21,234 | 0 |
| b | `-from OLD14 -faults upgrade,sitting,sat-robbery` | 10,949 | 0 |
| c | `-faults hangups,sitting,mailbox-upkeep,mailbox-robbery,mailbox-upkeep` | 18,836 | 0 |
| d | `-from OLD14 -faults upgrade,sitting,mailbox-robbery,hangups` | 19,438 | 0 |
| e | `-from OLD16 -faults upgrade,sitting,mailbox-robbery,mailbox-upkeep` | 25,151 | 0 |
| f | `-faults ragged-start,voters-restart,two-down,term-leader,no-witnesses,leader-mid-step,ragged-start,disk-storm,all-old,restart-all,leader-cut-from-cosigners` | 22,430 | 0 |
| g | A control, never upgraded: `-witnesses 7 -from OLD16 -faults hangups` | 2,931 | 120, as it must |
| h | `-faults sitting,mailbox-robbery,mailbox-upkeep,mailbox-upkeep -doctor` | 16,439 | 0, and **5** doctored records missed |
| i | `-faults mailbox-upkeep,mailbox-robbery,mailbox-robbery` | 19,778 | 0 |
| j | `-faults sitting,hangups,mailbox-upkeep,ragged-start,storm,all-old-mid-round,bad-witnesses,mailbox-robbery` | 21,437 | 0 |
| k | `-from OLD14 -faults upgrade-storm,sitting,mailbox-robbery` | 26,403 | 0 |
| l | `-far 250ms -far-mirrors 100ms -apart 20ms -faults bad-witnesses,ragged-start,bad-witnesses,sitting,lying-mirror,all-old-mid-round,mailbox-robbery` | 20,761 | 0 |
| m | `-witnesses 16 -reads 200 -updates 60 -faults calm,hold,upkeep,recovery -doctor` | 14,080 | 0, and all 76 caught |
| n | `-from OLD16 -faults upgrade,sitting,mailbox-robbery` | 19,661 | 0 |
| o | `-staff -faults sitting,checked-recovery,ragged-start,delivered-recovery,sitting,delivered-recovery` | 8,957 | 0 |
| p | `-followers 1 -fill 140000 -faults sitting,mailbox-robbery,sitting,sat-recovery` | 165,356 | **1** |
| q | `-faults sitting,hangups,mailbox-upkeep,ragged-start,all-old-mid-round,bad-witnesses,mailbox-robbery` | 17,871 | 0 |
| r | As p, with the mended probe | 155,625 | 0 |

## The recorder's own mistakes

- **Run p** reported that writes stayed stopped. The thief had taken the very block that the recorder edits to test for progress, so the refusals were right, and the log grew by 3,000 entries meanwhile. During a robbery the probe now edits its holder's fields, with the same limit.
- **Run h** was doctored although it had a robbery, and between a forgery and its recovery the replicas' answers are not held to the model. That is the likely cause of the misses, which were all in older checks. Run m is the documented scene.
- Runs c to e brought a mirror back after 15 s, which could have hidden a stall. From h on it stays away until the next stage. Up to i, an `attend` that spoke of an earlier incident as over was excused from exiting.

Run h's feeds showed forgeries 96 times, each as undone. With those marks removed, the checker reported all 96. The mailbox's checks have no doctored records.

## What a silent mirror costs

No promise sets a time here, and the episodes allow two minutes. They took 6 to 96 s.

- With a frozen mirror and a vouched base, `recover` waits about 13 s, up to twice, to learn whether the record can be of version 3. That is before the fence, so writes go on. In run p it also waited 30 s after `replicas can start`.
- A recovery then drops every base, and an upkeep that would write the first such record refuses, as the changelog of 0.16.0 says. If the mirror comes or goes across a restart of `recover`, the fence is drafted again with other words. If it goes after the trustees' yes, they are shown `CHANGED`.

In run l, the slowest edit with 15 witnesses down or lying took 1.46 s, and writes resumed 4.0 to 5.3 s after a ragged start.

## After the last fixes

On c0369ec9, with 40 witnesses, the episodes `sitting,hangups,mailbox-upkeep,ragged-start,all-old-mid-round,bad-witnesses,mailbox-robbery` gave 0 violations in 19,041 operations. `bench recover` gave no wrong verdict on any of the 26 attacks, at 100,000 changes and without workers.
