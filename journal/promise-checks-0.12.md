# The checks of the promises for 0.12.0

Models that wrote none of the code recorded what clients sent and got while nodes failed, with [this recorder](../recorder/README.md), and checked each record against the promises.

## The first fixes

| Programs | Runs |
|---|---|
| 0.11.0 | Of 14, 8 were clean, 3 showed [a false accusation](bugs/record-audit-accuses-mirrors-for-ever.md), and 3 ended on the recorder's own faults. |
| Commits before 1950bdac | No violation in 62,045, 106,130, 48,402 and 34,652 operations, nor in an upgrade. One run was cut off. One had a `wrong-filter`, very likely [a thawed follower](bugs/cluster-thawed-follower-serves-ended-routes.md). |
| 1950bdac | No violation in 259,174 operations with 40 witnesses, nor in 28,008 while upgrading from 0.11.0. |

## 375ea39c

Another tester saw no violation in 34,736 operations. All had 5 replicas, 3 mirrors and 7 witnesses, 20 to 30 updates/s, on four shared cores. A seed fixes only the order of random episodes (run 4), never details or timing.

| Seed | Scenario | Operations | Violations |
|---|---|---|---|
| 1, 2 | First starts | 0 | Broken: `-seed` did not exist yet |
| 1 | calm, hold, upkeep, recovery; `-doctor` caught 57 of 57 | 11,306 | 0 |
| 2 | From 0.11.0, `-erasure`: upgrade-storm, hold, upkeep, roster, recovery, shift | 35,754 | 0 |
| 3 | `-power -staff -erasure`: robbery, rot, restore, roster, shift, checked-recovery, power-hold, crowd-upkeep, replies-hold, power-recovery | 34,482 | 0 |
| 4 | `-power -tls -staff -erasure -duration 8m`: 32 random episodes, 89,248 entries, 10 epochs | 143,230 | 0 |
| 5 | `-clerks`: calm, disputed-recovery, workers-recovery, storm x2, leader-mid-step, lagging, disk-storm, upkeep-storm, three-down, recovery-storm | 12,874 | 211: 66 (a), 145 (b) |
| 6 | `-clerks`: hold-recovery, operators-storm x3, operators-roster x2 (137 confirmed commands, none seen undone) | 14,649 | 192: 58 (a), 124 (b), 10 (c) |
| 7 | `-clerks`, (a) and (b) mended: calm, disputed-recovery, workers-recovery x2, storm, leader-mid-step, lagging, disk-storm, upkeep-storm, replies | 14,970 | 0 |

- (a) `edit-undone`: my harness. `inside:` leaves out the range itself. Runs 5 and 6 say nothing of that check.
- (b) `wrong-routes`, `wrong-filter`: my harness. The clerks' routes were outside the model. Run 5, checked again, has none; run 6 was not checked again.
- (c) `mirror-without-votes` (C37), while an upkeep replaced all 7 witnesses. By its code the recorder still polls the old ones then. Probably the harness; not rerun, not mended.

Added to lib-history: `-seed`, `-clerks`, workers-recovery, disputed-recovery, operators-storm, operators-roster, hold-recovery. The new checks have no doctored records.
The logs were so short that a worker's fault may never have hit a replay.

Not judged: scale and speed, overloads, stock witnesses, wrong clocks, irregular changes, cuts and holes, custody, and a log with segments.

## cebf6e5c

Each was run once, both at the same time, on a shared machine of 32 cores with a load average of 200 to 500.

| Scenario | Operations | Violations |
|---|---|---|
| `-duration 6m -witnesses 40`: random episodes, 19,275 entries, 10 epochs | 121,603 | 0 |
| From 0.11.0, with 16 witnesses: upgrade-storm, upkeep, recovery | 38,055 | 0 |

Of the submissions, 544 and 83 ended as unknown. After the first run's last episode, a hold, writes took 6.1 s to resume. Neither run had `-power`, `-tls`, `-staff` or `-clerks`.
