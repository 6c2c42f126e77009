# The checks of the promises for 0.15.0

A model that wrote none of the checked code, but for [one fix](attack-nodes-0.15.md), ran [the recorder](../recorder/README.md) with 5 replicas and 3 mirrors.
Each scenario ran once, two at a time, on a shared machine of 32 cores whose load was between 90 and 310. These are all the runs.

## What is promised

| Promise | Checked |
|---|---|
| P1 to P5: saved changes survive; reads are proven and never go back or fork; a recovery is the replay of what was authorized; no quorum stops writes and not reads; one holder | In every run, as far as its faults reach |
| Outcomes, Watching, Following, Routes, Progress, and writes in under 2 s | Likewise |
| Orders | Orders are sent, but no check is named for one that was held back |
| A limping leader hands over | Only one that loses the cosigners |
| 600 million changes, 4 million records in an hour, 150,000 lookups and 2,000 updates a second, the witnesses' storage, and 5,000 transfers on one forgery | No |

## The runs

Runs a to d were on 04a39da8, which has no one-step round and admits groups whole. Runs e to g were on 6dc1b123 with the fix of the Raft log's reserve, and h and i on f8677f7f.
All but i had `-reads 60 -updates 30`.

| Run | Witnesses | Scenario | Operations | Violations |
|---|---|---|---|---|
| a | 40 | `-duration 4m -seed 1515`: 21 random episodes, 10 epochs | 31,847 | 0 |
| b | 7 | `-power -erasure`: full-disks, crowd, power, crowd, power, sick, crowd-upkeep, power | 15,930 | 0 |
| c | 7 | `-staff -clerks -erasure`: robbery, upkeep, storm, checked-recovery | 10,496 | **1** `audit-not-clean` |
| d | 7 | From 0.14.0: upgrade-storm, upkeep, recovery | 12,523 | 0 |
| e | 7 | `-power -erasure -large 0.01`: crowd, power, crowd, sick, sick, power-recovery, crowd-hold, power, disk-storm, crowd-recovery, hang, power | 23,155 | 0 |
| f | 7 | calm, hold, upkeep, recovery; `-doctor` caught 73 of 73 | 6,208 | 0 |
| g | 16 | From 0.14.0, whose members' commands stay, with `-erasure`: upgrade-storm, recovery, leader-mid-step, no-witnesses, leader-cut-from-cosigners | 18,694 | 0 |
| h | 7 | `-power -tls -staff -clerks -erasure`: upkeep, robbery, restore, disputed-recovery, operators-storm, shift, roster | 22,293 | 0 |
| i | 40 | `-duration 4m -seed 1516`: 17 random episodes, 7 epochs | 86,238 | 0 |

No check of P1 to P5 failed, and none of time. A round trip within the recorder took at most 0.12 s. Without `-power`, the episodes of power only kill, and those of crowding fill no disk.

## The audit that was not clean

**The last audit of c exited 4, for a document that no node had.** That is no matter of time, and h does not undo it.

Entry 2010 erased the document of entry 1800. The recorder's trustees passed that on to the mirrors, as they do every few seconds without looking. Some seconds later they ruled the erasure's key stolen from entry 1888.
The record has their signed statement, and the findings list entry 2010 as voided. Two more documents were missing in the same way, whose own entries were voided too.

This is an [accepted limit](../docs/limits.md#data), and was a known issue of 0.14.0. The audit's words are true, and name the next step. The check was not changed, so `-staff` with a ruling can show it again.

## The recorder

`backup check` now exits 4 for a backup from before a recovery, and the recorder took that claim on trust. It now demands a later recovery in the final chain. Two checks in h made the claim, rightly.
Its damage to disks passes over `wal.reserve`, which has only zeros, so that each hit lands on data as before.

## Not judged

The statuses of audits during the runs are not judged. In h one exited 4 for a replica with two unwitnessed entries past the head. The other alarms in c and h named the robbery, or the document above.

No run had stock witnesses, wrong clocks, distant nodes, nginx, workers, custody, a trustees' cut or hole, an epoch of the old kind, or a log with segments. Commits after f8677f7f were not checked.

## In short

Nine runs had 227,384 operations: 40 witnesses, upgrades from 0.14.0, robberies, TLS, full disks and loss of power. No check of P1 to P5 or of time failed.
One last audit rightly reported a document whose erasure the trustees had passed on and then voided.
