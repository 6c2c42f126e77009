# The checks of the promises for 0.18.0

A model that wrote none of the product ran [the recorder](../recorder/README.md) with 5 replicas and 3 mirrors. It then wrote the two small fixes below.
The machine had 32 cores and was shared. The runs had a raised priority, two at a time. These are all of them.

## What is promised

| Promise | Checked |
|---|---|
| P1 to P5, Outcomes, Watching, Following, Routes and Progress | In every run, as far as its faults reach |
| Writes take under 2 s while witnesses are down, slow or lying, or a site is lost | `bad-witnesses`, `site` |
| A replica says `stalled` in an outage | `three-down`, `no-witnesses`, `no-mirrors` |
| Nodes upgrade one at a time from 0.14.0, and an upkeep then adopts the newest rules | `upgrade`, which now demands those rules |
| A sitting leaves a base. A check starts from the newest that the ruling does not reach. | `sitting`, `sat-robbery`, `sat-recovery` |
| Through the mailbox, a trustee signs only after a yes to the commander's words | `mailbox-robbery`, `mailbox-upkeep`. New: the published signatures, and every cosigner's standing, are held to the yeses. |
| A holder's feed lists every change, with its new value, and a forgery only as undone | Every run with followers. The value is new. |
| New: an excerpt, from a replica or a mirror, has just the wanted entries, and proves them | From run c on, with a parser written from the specification. Mirrors from m on. |
| New: a first watch, from an empty directory, gives a holder's whole past, forgeries too | From run c on |
| New: every server takes `--config`, with paths relative to the file | Half of all starts, from run c on |
| SIGHUP stops nothing. New: it brings the new certificate, and a wrong key leaves the old. | `hangups` with `-tls` |
| The page, offline trustees, forged letters, `recover --replica-config`, a feed's signers and old values, the bytes that a check fetches, held-back orders, a limping leader, macOS and Windows, and the brief's scale | No |

## The runs

Each is `recorder/run -reads 60 -updates 30` and the flags below, but for `-guest` (200 and 60) and `worn` (30 and 15, with `-setters 0 -followers 2`).
`OLD14` and `OLD17` hold those releases' programs. The load is the machine's, at the start and the end.

| Run | Programs | Witnesses | Flags | Load | Operations | Violations | Doctored records caught |
|---|---|---|---|---|---|---|---|
| a | 0.17.0 | 7 | `-guest -fill 9000 -followers 0` | 98, 139 | 27,490 | 0 | **76** of 77 |
| b | 11c05edf | 40 | `-from OLD14 -faults upgrade,sitting,mailbox-robbery` | 103, 182 | 15,106 | **2** | **74** of 76 |
| c | 11c05edf | 7 | `-tls -staff -faults hangups,sitting,mailbox-upkeep,sat-robbery` | 180, 153 | 8,990 | 0 | **106** of 107 |
| d | 0.17.0, with its recorder | 7 | `-faults sitting,mailbox-robbery,mailbox-upkeep,mailbox-upkeep` | 181, 234 | 16,297 | **6** | **66** of 76 |
| e | 607dc9ee | 40 | `-from OLD14 -faults upgrade,sitting,mailbox-robbery,hangups` | 216, 212 | 14,767 | 0 | All 106 |
| f | 607dc9ee | 16 | `-seed 1801 -duration 7m -erasure`: 33 episodes | 210, 324 | 120,580 | 0 | |
| g | 607dc9ee | 7 | `-seed 1802 -duration 7m -staff -tls -clerks`: 32 | 210, 324 | 114,469 | **3** | |
| h | 27a79f06 | 7 | `-faults worn -duration 7m` | 242, 132 | 8,932 | **1** | |
| i | 27a79f06 | 7 | `-seed 1804 -duration 7m -power -staff`: 29 | 242, 173 | Not collected | **1** | |
| j, k | 27a79f06 | 7 | `-faults worn -sleeps freeze -steps roster,recovery`, at a lower rate, stopped for a dump of `recover`'s stacks | 170 | | Not checked | |
| l | 08b71bbf | 40 | `-seed 1805 -duration 6m -nginx -wild`: 32 | 157, 87 | 115,045 | 0 | |
| m | 6d5f5241 | 7 | `-faults worn -duration 5m -sleeps freeze -steps roster,recovery` | 243, 64 | 28,787 | 0 | |
| n | db61d752 | 40 | `-from OLD14 -faults upgrade,sitting,mailbox-robbery,hangups,three-down` | 66, 90 | 17,551 | 0 | |
| o | db61d752 | 7 | `-tls -faults hangups,hold,sitting,mailbox-upkeep,sat-robbery` | 66, 88 | 11,022 | 0 | **108** of 110 |
| p | db61d752 | 40 | `-far 250ms -far-mirrors 100ms -apart 20ms -faults bad-witnesses,site,ragged-start,all-old-mid-round,lying-mirror,no-witnesses,mailbox-robbery` | 90, 88 | 20,560 | 0 | |
| q | db61d752 | 16 | As a | 90, 96 | 27,491 | 0 | All 79 |
| r | db61d752 | 16 | `-seed 1806 -duration 4m -clerks -wild`: 21 | 81, 117 | 95,096 | 0 | |
| s | db61d752 | 7 | As o | 91, 95 | 12,539 | 0 | All 110 |
| t | 070b7f5a | 40 | `-from OLD17 -faults upgrade,three-down,all-old-mid-round,site,sitting,mailbox-upkeep,disk-storm,sat-robbery` | 88, 110 | 21,220 | 0 | |
| u | 070b7f5a | 7 | `-power -faults power,hang,crowd,power-recovery,rot,power-upkeep,all-old-mid-round,checked-recovery,delivered-recovery` | 118, 107 | 16,058 | 0 | |
| v | 9e49bdf3 | 40 | As e | 100, 127 | 13,481 | 0 | |
| w | 9e49bdf3 | 40 | `-seed 1807 -duration 4m`: 22 | 100, 80 | 92,577 | 0 | |
| x | 9e49bdf3 | 7 | As o | 127, 103 | 10,335 | 0 | All 111 |

## The violations

No run lost a saved change or gave a wrong answer. Runs h and i ended early, and i's record was never checked.

| Run | What showed | Cause | What was done |
|---|---|---|---|
| b, d | Trustees were told that an operator's key may be stolen | `recover` was killed, and proposed another version of the record each time that a mirror had come or gone | [Fixed](bugs/recovery-rerun-forgets-who-reads-version-3.md) for a mirror that goes |
| g | Two replicas with no leader stopped saying `stalled` | They had fetched the last round's note | [Fixed](bugs/late-checkpoint-hides-a-stall.md). The check is unchanged. |
| h | `recover` had not exited after a minute, although the epoch opened at 30 s | It spent 20 s learning the epochs from the founding's trust file, with a frozen node among cosigners that had mostly been replaced. By the code, it then gave a frozen source 30 s to open, for documents that were not missing. | The second wait [had been found and removed](frozen-cosigners.md) meanwhile. The first is before the fence, and was not changed. In run m, with frozen nodes, ten recoveries took 13 to 45 s, until writes had resumed. |
| i | `recover` opened the epoch, and kept exiting 6 for one document | The ruling voided entries whose erasures the trustees had passed on, which is a [stated limit](../docs/limits.md#data). The document was not identified. The old replicas had lost power after the new epoch opened, so they answered 503, and could not say that they lack it. | Nothing: the status is true. The recorder starts new replicas only after status 0. |

**One check was changed after it failed.** It called every `Type the words` a violation. The manual promises that very question when one draft replaces another, as still happens if a mirror comes back between two runs.
The recorder's trustee now types the commander's words. The question is a violation unless the commander read out more than one fence and one record. In addition, all who signed a published statement must have said yes to the same words.

## Why doctored records were missed

The last check of 0.17.0 missed 5, and guessed why. Run d repeats its episodes with that recorder, and missed 10.

| Missed | Why | Now |
|---|---|---|
| 7 wrong answers | Between a forgery and its recovery no answer was held to the model, and the spoilt one was picked from there | Only an answer about a block or holder that the thief touched is excused |
| `never-sent` | **A hole in the checker:** in a robbed epoch, any entry that no client had sent counted as the thief's | Only the entries that the drill says it wrote |
| `wrong-filter`, `no-notice` | The spoilt record broke no promise: a filter during a theft, and no notice where nothing was undone | The doctor picks another, or says that the run has none |

Run o showed a second hole: refusals were judged only if signed since the last recovery. They are now judged in every epoch, and the records of n, o and p passed that too.
Its other miss, and that of run a, were spoilings that changed nothing.

Sittings and meetings were judged as they happened, so nothing could be doctored. They are now recorded, and judged afterwards. The doctor has 112 cases, up from 76, and 11 more for an attached run.

## Attaching to a registry that others run

A log of 70 million entries does not fit the checker, which keeps every entry and hash. The attached recorder keeps the log only from 4,096 entries before its start. It takes the subtrees to the left from one inclusion proof,
and need not believe them: if one is false, no cosigned root matches.

It could have been told what each stretch of time allows. Then whoever ran the faults would have written their own verdict. It is told only which nodes were away when, and works out the quorums itself. Fences and epochs it reads from the cosigners.

## The last check

After the last fix, another model that wrote none of the code ran all of this on 8a0116c3, on the same shared machine. Nothing was run again after a failure, except to find its cause.
The first four runs went side by side, at the usual priority. Each is `recorder/run -reads 60 -updates 30` and the flags below.

| Run | Witnesses | Flags | Load | Operations | Violations |
|---|---|---|---|---|---|
| y | 40 | `-from OLD14 -faults upgrade,sitting,mailbox-robbery,hangups` | 32, 92 | 12,793 | 0 |
| z | 40 | `-seed 1807 -duration 4m`: 22 episodes | 32, 79 | 91,806 | 0 |
| aa | 7 | As o. All 111 doctored records were caught. | 32, 112 | 11,826 | 0 |
| ab | 40 | `-from OLD17 -faults upgrade-storm,ragged-start,voters-restart,all-old-mid-round,bad-witnesses,sat-recovery` | 32, 109 | 19,439 | 0 |
| ac | 7 | `-staff -clerks -nginx -faults site,restore,workers-recovery,robbery,checked-recovery,delivered-recovery` | 53, 46 | 12,942 | **1** |
| ad to af | 7 | `-clerks -faults robbery`, seeds 1 to 3 | About 46, 65 | 6,032 to 6,455 | 0, **1**, **2** |
| ag to aj | 7 | The same, seeds 4 to 7, with a copy of the recorder that robs every holder of one block | About 46, 59 | 6,271 to 6,684 | **7**, **19**, **13**, **21** |

### The clerks' checks take a theft for a lost change

In run ac, a `record sync` succeeded just before the robbery, and the next lookup found none of its records. The drill picks its victims among all holders, the clerks' two included, and a transfer drops a block's assignments.
That run's files were not kept, so ad to aj tested this cause. The same violation showed in all six where the thief took that block, and not in the one where it did not.

Their other violations were about stolen blocks too. A sold block was with the thief. The trustees edited a block while the thief held it, and the checker knows the clerks' entries only by their holders' ids.
Six such edits were looked up with `explain`: each was quarantined as dependent on the forged transfer, which is right. So the fault is the recorder's. It was not changed, and `-clerks` cannot judge a run with a robbery.

### A first watch can stop a moment short

One of eight runs with these flags gave `first-watch-misses`, for entries 3,370 and 3,400 of one holder. The leader's site was cut off at about entry 3,400. The record was not kept.

```sh
recorder/run -witnesses 40 -far 250ms -far-mirrors 100ms -apart 20ms -followers 0 -setters 0 -updates 100 -reads 20 \
  -whose leader -how break -faults site,site,site,site,site,site,site
```

The check demanded all that was saved before the watch began. But `--once` promises a checkpoint of the last 30 s, and a leader answers before the mirrors have the checkpoint.
To tell a short list from one with a hole, three more runs went side by side on 8 cores, at a load of 43 to 94. They started a first watch every 0.4 s, and kept the position that each printed.

| First watches that succeeded | Lacked an entry before their position | Stopped short | Other violations |
|---|---|---|---|
| 216 | 0 | 0 | 0 |
| 218 | 0 | 0 | `slow-writes`: 37 of 455 edits in one loss |
| 211 | 0 | 2 | `slow-writes`: 25 of 483 edits in one loss |

The two began 0.76 and 0.40 s after the leader was cut off. They stopped 26 and 33 entries short, and the first of those had been shown 0.22 and 0.10 s before they began.
That fits the failing run, though it cannot prove its cause. The slow edits are those of [a lost site](bugs/history-site-loss-passes-two-seconds.md), and came in the same second in both runs.

**So this check was changed after it failed.** A list must now be whole up to the position that the watch prints. That position must cover all that the recorder's first session had seen, except what was first shown in the last 5 s.
At that age of a checkpoint, the watch asks the replicas too. The watch at a run's end is allowed no lag. The bound is stricter than the promise, so a lost leader with no successor for 5 s could fail it.

### Generated histories

Each had 100,000 changes, and was recovered by `cadastre-drill bench recover`, at a load of 49 to 117.

| Histories | Flags | Wrong verdicts |
|---|---|---|
| All 26 attacks | None | 0 |
| `standard`, `stolen-keys` | `--workers 2`, with `--storm 1` and `--storm 2` | 0 |
| `board` | `--workers 2` | 0 |
| `board` | `--mirrors-only --replicas delivered --until-whole` | 0 |
| `standard` | `--audited-ago 20000 --replicas waiting` | 0 |
| `standard` | `--try-ruling` | 0 |
| `stolen-keys` | `--try-ruling` | Refused at once: that flag is only for the standard history |

### Earlier bugs, and the demo

The scripts that reproduce earlier releases' bugs gave the same counts as on 0.17.0, at a load of 35 to 85. Of 197, 175 were right, and 20 can no longer set up their scene. Two report their bug:

- [A lost site](bugs/history-site-loss-passes-two-seconds.md), with mirrors 250 ms away: in one of six losses, 5 of 272 edits took over 2 s or were turned away. That is a known issue.
- [A rerun of a set's command](bugs/history-rerun-of-a-set-command-wipes-a-member.md): the script itself crashes, since it waits for a list of version 6.

In a fresh clone, after `make build`, `make demo` on 2 cores took 14 s by its own count, with no wrong verdict.

### What it did not check

The list of promises above was compared with the manual and the changelog. These runs leave out its last row, and:

- disks that really lose power (`-power`), distance, and doctored exports;
- a killed check that goes on from where it was, an audit through an outage of all mirrors, and a node's release of a recovery's source directories, beyond a right result;
- refusals of bad settings files, passphrases and expired certificates, the alerts, and strangers who crowd out excerpts;
- every figure of speed or memory, `make test`, and `make dist`.
