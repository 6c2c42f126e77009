# The checks of the promises for 0.14.0

A model that wrote none of the code ran [the recorder](../recorder/README.md) on 0b49b3e0, with 5 replicas, 3 mirrors and 3 followers.
Each scenario ran once, two at a time, on 16 cores of a shared machine. From d's end on, when it was first measured, the host withheld about half of the machine's time.

| Run | Scenario | Operations | Violations |
|---|---|---|---|
| a | 40 witnesses: storm, upkeep, robbery, leader-mid-step, restart-all, leader-cut-from-cosigners, pause, no-witnesses, recovery, storm, site, storm | 89,929 | **1** `slow-writes` |
| b | From 0.13.0, with 16 witnesses: upgrade-storm, upkeep, recovery | 46,094 | 0 |
| c | The same from 0.11.0 | 48,003 | 0 |
| d | `-power -tls -staff -clerks -erasure -witnesses 7 -reads 60 -updates 30 -seed 1414 -duration 5m`: 11 random episodes, 6 epochs | 99,217 | **16** `not-called-stalled` |
| e | 7 witnesses: calm, hold, upkeep, recovery; `-doctor` caught 72 of 72 | 22,755 | 0 |
| f | To trace a's violation, 40 witnesses: calm, and leader-cut-from-cosigners three times | 14,100 | 0 |
| g | Since d was dealt no loss of power, its flags without `-erasure`: power, power-upkeep, power | 7,264 | 0 |

In a to g, 473, 158, 76, 245, 32, 0 and 90 submissions ended as unknown. No check of P1 to P5 failed.

A script with a checker of its own ran three replicas **with no mirrors**, which the recorder cannot. In 100 s it caused 15 faults: kills, pauses, lost disks and outages of witnesses, beside erasures.
It found nothing in 1,255 operations. All 452 saved records stood, each replica gave back all 93 documents, and no reader went back. It is not in the repository, and was not tried on doctored records.

## The slow writes

**After the leader was cut off from cosigners, 9 of 91 edits took 2.01 to 2.20 s.** The promise is a p99 under 2 s. All nine were saved.

The leader handed over after 1.3 s, and the nine were sent 4 s after that, within 0.7 s of each other. No leader changed meanwhile. They met the slowest rounds of that window, of 0.8 and 0.7 s.
A plain read of one server then took 25 ms at the median and up to 0.5 s, against 3 and 49 ms at the run's start. The recorder, which carries every link, was itself up to 1.2 s late in that run.

The likely cause is starved cores: a had nine, for over 50 processes. On all 16, the slowest of f's 424 edits after such a cut took 0.99 s. **That is not proven**, and f does not undo the violation.

## The replicas that did not say `stalled`

**The checker demands more than [the manual](../docs/api.md#writes-in-an-outage) promises.** From 5 s into an outage it wants `stalled` in every reply. A replica says so when it has had no checkpoint for 2.5 s.

Three replicas were cut off in mid-round. The other two said `stalled` after 3 s. At about 4.3 s both caught up with that round, which had been cosigned as the outage began, and their reads went from 1,865 entries to 1,870.
That restarted their count (`publish` in `internal/replica/save.go`), and they said `stalled` again 2.5 s later. Every reply without it from 5 s on fell in that gap, and was a refusal. The checker was not changed.

## The tools in d

The recorder does not judge these statuses. One audit exited 4 for an old replica's unsaved round past a recovery's head, and three backups because their mirror had not yet passed a recovery.
`erasures` exited 6 seven times, while mirrors were down, behind, lying or reading a recovery's verdicts. The tools' exits of 1 were not traced.

## Not judged

The recorder's list has every promise of the brief, and every row of [the manual's table](../docs/promises.md) but Orders: it sends orders, and has no check named for one that was held back.
Of a limping leader it checks only one that loses cosigners, not one with a slow `fsync`. It does not check scale: 600 million changes, 150,000 lookups a second, the witnesses' storage, or 5,000 transfers that hang on one forgery.

No run had stock witnesses, wrong clocks, workers, custody, a trustees' cut or hole, or a log with segments. [The testers' runs](fault-runs-0.14.md) had some of those, on earlier commits.

## In short

Seven runs of 0b49b3e0 had 327,362 operations: 40 witnesses, upgrades from 0.13.0 and 0.11.0, TLS and loss of power. No check of P1 to P5 failed.
Nine edits passed 2 s after a handover, probably for lack of cores, and one check demands more than is promised. No run had wrong clocks or stock witnesses.
