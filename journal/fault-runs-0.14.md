# The fault runs of 0.14.0

**The records of the runs that were made before 498ac8f9 were lost with their machine.** Their finds are in [bugs/](bugs/README.md), and their leads in [leads-0.14.md](leads-0.14.md).

These are all the later runs that the testers noted, the failed ones too. Each tester was a model, and ran the real programs on one shared machine.
Only the [recorder](../recorder/README.md) is in the repository, and only its checker was tried on doctored records. A find is named as in bugs/.
The [last checks before the release](promise-checks-0.14.md) have a page of their own.

## The recorder, at 498ac8f9

Five replicas and three mirrors unless stated, on six cores that up to three runs shared, at load averages of 60 to 100.
Runs after b used a copy that could also mix releases. In a and b, `-clerks` drafted no bundle, and in the rest it withdrew none.

| Run | Scenario | Operations | Violations | Cause |
|---|---|---|---|---|
| a | 8 min at random, with loss of power, staff, clerks and TLS | 216,063 | 2 | `audit-not-clean` had the message of the known voided erasure. `no-progress` was [a slow restart](#the-slow-restart). Its audits' exits of 4 were not each traced. |
| b | From 0.11.0, with its members' programs: upgrade, recovery, hold, disk storm, robbery | 20,961 | 11 | Nine sales passed a later write before the upgrade had ended, since 0.11.0 lacks that guard. Its commands show no set under version 7. The robbery took a clerk's block (`sync-undone`). |
| c | 9 min, 0.13.0 and main mixed, with power, TLS and staff | 66,016 | 0 | Its audits showed `ledger-one-mirror-down-gets-the-others-accused` |
| e | 7 min of lasting faults, three replicas, one mirror, clerks | 25,183 | 1 | `ledger-damaged-record-is-not-mended-from-mirrors` |
| f | 7 min of lasting faults, 0.11.0, 0.13.0 and main mixed, far witnesses | 35,002 | 0 | |
| g | 8 min of full, hung and rotten disks, with clerks and nginx | 62,662 | 0 | 22 reads failed [behind nginx](#the-reads-behind-nginx), which no check caught |
| h | Lasting faults, four replicas, no mirrors | | **No verdict** | With one replica full, `recover` kept exiting 6 for an unread document, and the recorder gave up. Probably a voided erasure; not confirmed. |
| k | From 0.13.0, 16 far witnesses, any disk may be lost | 28,365 | 0 | |
| l | 900 updates a second under faults | 203,003 | **1,335** | All of time (C11, C20, C29). See [the overload](#the-overload). |
| m | 1.2 million entries: power, rot, upkeep, new servers, recovery | 113,574 | 0 | |
| n | From 0.11.0: power, upgrade, restores, new rosters, recoveries | | **No verdict** | The harness gave `recover` the founding trust file after every cosigner had been replaced |
| o | 40 witnesses: liars, robberies, a lost site, power | 23,696 | 0 | |
| p | As n, without the rosters | 13,546 | 0 | |
| q | Calm, hold, upkeep and recovery, with `-doctor` | 13,698 | 0 | All 72 doctored records were caught |
| | Three more starts | | **No verdict** | 0.11.0 was not yet built; a roster lacked `mirror-quorum 0`; a name clashed |
| | A hold that begins in an outage, amid a group | 4 episodes | 4 | `outage-lets-a-hold-part-a-group`. The control passed. |
| | Each of a lone replica's 15 files flipped, cut or deleted | 60 trials | 0 | |

Audits exited 4 in n and o for real rot, an old replica's unsaved round, and the robberies. The library's failed reads in c and e fell, by their times, where no server answered.
Stale answers came from replicas that were cut off from all (c), and for 0.3 s from a thawed follower whose cosigners had mostly been replaced (g).

## The recorder, at 24d522c9

These runs trace a, g and l, on six cores that nothing else used, though the host withheld up to a sixth of them. Where the cores are split, each side had its own.

| Run | Scenario | Operations | Violations | Cause |
|---|---|---|---|---|
| 1 | l again, on six cores | 128,187 | 0 | |
| 2 | l on two cores | 253,355 | **871** | Starvation: 843 late replies, 26 not drained, no progress once, and writes stopped for a minute |
| 3 | l, with the recorder on three cores and all nodes on one | | **No verdict** | The recorder ran out of descriptors. Before that [a witness stayed behind](#a-witness-that-stayed-behind). |
| 4 | The same cores: clean stops of the leader, no witnesses, a hold and lost disks | 116,507 | 0 | |
| 5 | As 4, with the recorder on one core and the nodes on three | 141,189 | **1** | No probe was saved for a minute after disks were lost. The recorder's own round trips took up to 4.3 s. |
| 6 | The cores of 3: no witnesses, and three holds with lost disks | 441,911 | 0 | Writes took up to 51 s to resume |
| 7, 8 | 70,000 entries and three far restarts, on four cores and on two | 78,664 and 77,636 | 0 | |
| 9 | The same on two cores with a short log | 8,575 | 0 | |
| 10 to 12 | Frozen followers, behind nginx in several configurations | 6,810, 6,048 and 15,108 | **Reads failed**, outside the checker's windows | The manual's example |
| 13 | `frozen-behind-nginx` and followers' faults, with `least_conn` alone | 22,002 | **1** | One read hung for 15 s, so the example got a timeout too |
| 14, 15 | The same, and lagging followers, with the new example | 24,227 and 24,582 | 0 | |
| 16 | Clerks, with leaders' faults, storms and an upkeep | 7,023 | 0 | |
| 17 | As q, with clerks | 7,941 | 0 | All 72 doctored records were caught |

### The overload

The load passed on free cores, and the violations came back on two, which is about the share that l had. Its own record is gone, so they were not matched one by one.
Every link between the nodes runs through the recorder, which needs over two cores at the peaks of that load. Starved, it delays Raft and the cosigners, and times its own lateness too.
Starving only the recorder stopped writes (5). Starving only the nodes slowed them, and made no reply late (4). The recorder now prints its own lateness, which excuses nothing.

### A witness that stayed behind

In run 3, one of four witnesses cosigned none of the 33 rounds that followed a change of leader, for about 50 s, and came back at about the next change. Nothing saved was at risk.
The likely cause is the harness: a link that once failed to accept, as for want of a descriptor, never accepted again. It now goes on, and says so.
**That is not proven**, since the failure was silent. In run 6 a link did fail so, and no witness missed two rounds in a row.

### The slow restart

With round trips of 250 ms, five restarted replicas served after 4 to 7 s on two cores, even with a short log: they survey each other, elect a leader and ask the witnesses.
A start also replays what came after its last snapshot, which is taken every 200,000 entries. With 70,000 they took 7.7 to 9.5 s.
Run a had that replay on shared cores, and its 9 to 14 s left too little of the 15 s allowed. The violation itself did not repeat.

### The reads behind nginx

That was [a bug in the manual's example](bugs/tally-nginx-example-keeps-a-frozen-follower.md), and one frozen follower was enough.

### Withdrawing a bundle

That was the harness. As the manual says, `change withdraw` of a bundle needs `--holder` and `--out`, and drafts another bundle. The clerks now submit that, in a race with the sale.

## Replicas

"First fix" and "the fixes" are those of the finds named here.

| Commit | Scenario | Operations | Violations | Cause |
|---|---|---|---|---|
| 498ac8f9, first fix | Recorder: replacements, full disks, holds, upkeeps, storms | 10,781 | 0 | |
| c2dfa855 | Recorder: really full disks, power, staff, a recovery | 14,034 | 0 | |
| c2dfa855 | Recorder, from 0.13.0: upgrade, full disks, replacement, upkeep | 11,314 | 0 | |
| c2dfa855 | Recorder with no mirrors | 4 tries | **No verdict** | The recorder needs a mirror |
| 498ac8f9 | An incomplete peer and a Raft log | 2 runs | 2 | `redo-incomplete-peer-excuses-a-raft-log`. The control passed, and so did six runs once it was fixed. |
| 498ac8f9 | A large document and an erasure | 2 runs | 2 | `raft-large-document-holds-back-an-erasure`. The control and 0.13.0 passed, and so did the fix. |
| The fixes | A snapshot, with one copy of a document | 6 runs | 6 | `raft-snapshot-drops-the-last-copy-of-a-document`. Two controls passed, and two runs with a shorter absence. One more failed in set-up. |
| The fixes | 12 replacements at once, also mixed with 0.13.0 | 5 runs | Refusals | Only under a leader of 0.13.0 |
| The fixes | A malformed change in a group | 360 requests | 0 | |
| The fixes | Upkeeps to four witnesses, of which two are frozen or killed | 4 runs | 0 | An earlier try failed in the harness |

## Raft logs on full disks, from 504aa1a7

"Fixed" is work in progress, or the fixes as they landed.

| Scenario | Before | Fixed | Cause |
|---|---|---|---|
| `raft-snapshot-drops-the-last-copy-of-a-document` | Failed 1 of 1 | Passed 4 of 4 | |
| The same, with an early follower, or an erasure | | Passed 3 of 3 | One more try had a wrong command |
| The same, with a follower that starts still full | Not run | **Failed 2 of 2** | It stays out of Raft, and keeps the document in its log |
| Blanking of an erased document | Failed, as did 0.13.0, and twice the fix's first draft | Passed 3 of 3 | `snap-blanking-drops-the-last-copy-of-a-document`. The control passed, and so did earlier runs whose documents were probably in two rounds. |
| A cramped disk | Failed 4 of 6 | Passed 6 of 6 | `snap-cramped-replica-deletes-its-log-and-cannot-rejoin`. The control and 0.13.0 passed. |
| `redo-incomplete-peer-excuses-a-raft-log` | | Passed 3 of 3 | |
| An upkeep to a first mirror, with full followers and the leader's disk lost | Passed | | |
| Recorder at 40b2d819: full disks, storms, a replacement | | 0 violations in 5,810 operations | |

## Groups, records and rulings, at 44526ecd

| Scenario | Operations | Violations | Cause |
|---|---|---|---|
| Recorder: groups in an outage, holds, upkeep, rot, recovery | 9,231 | 0 | |
| The registrar signs first, with leaders killed and witnesses paused | 12 pairs, 250 changes, 25 races | 0 | |
| Damaged records, with one and three replicas | 6 kinds | 0 | A lone replica exits if every mirror is down, and mends at its next start |
| `rule` killed and run again, then `recover` | 3 runs | 0 | |
| `reconcile` sells a paged set, on new, old and mixed replicas | 18 runs | 0 | Under a leader of 0.13.0, four of six paused runs saved nothing until run again. Three first tries failed in set-up. |
| Exports imported again | 2 registries | 0 | Both first failed in set-up. LACNIC's RPSL alone is refused, for lack of organisations. |
| A group in a full round | 2 runs | 2 | `probe-full-round-parts-a-group`. The control passed, and so did the fix. |

## Members' and readers' programs, at 498ac8f9

| Scenario | Operations | Violations | Cause |
|---|---|---|---|
| Four runs of 150 s behind TLS, nginx and in two Varnish, two mixed with 0.13.0: 144 rounds of kills and pauses, upkeeps, recoveries | 1,549 routes, 1,024 feeds, 245 exports | 0 | 5 reads and 36 exports failed. Those that were read fell in outages or a recovery; **not all were traced**. |
| `reconcile` of random dumps, some under faults or with 0.13.0 | 495 dumps | 0 | |
| The same with wilder dumps, seven seeds | Up to 20 dumps each | 5 runs | `desk-moved-id-names-the-wrong-holder`; `desk-freed-id-stops-a-holders-reconciling`; a documented refusal; twice an old key in the harness |
| The same with 8 recoveries and 40 claims | 304 dumps | 0 | |
| A recovery and all its notices' drafts, 115 runs, some with 0.13.0 | 40 commands each | 8 runs | Refused drafts: four are the known conflict of two contacts, three needed a flag, and one had a straddling assignment |
| `record sync` under kills, four seeds | Up to 40 files each | 1 | The program of 0.13.0 exits 2, with the right state |
| Varnish before each kind of node | Upkeep, recovery, watch, export, audit | 1 find | `desk-cache-before-witnesses-hides-an-epoch`. The first four runs failed in set-up. |
| All nodes under paths of one nginx, two runs | Evidence, upkeep, recovery | 0 | Only the start of the second was read |
| WHOIS at followers of 0.13.0 and main | 450 queries | 0 | |
| Stopped first watches, 13 seeds, 8 with a recovery | 3,105 events | 1 | `keeper-resumed-first-watch-omits-a-lost-key`. Three seeds first failed in set-up. |
| A first watch through kills, a recovery and a dead replica | 10 runs | 5 | The harness waited only 2 s for the last event. None failed with 6 s. |
| Commands and appointments through 78 kills and pauses, three seeds | 3,372 commands | 0 | |
| Four scenes of custodians, rulings, zones and cuts | Read by eye | 0 | Two needed repairs of the harness |
| A replica withholds histories | 3 and 8 holders | 1 find | `keeper-withheld-histories-hold-up-a-first-watch`: a sale was told after 47 and 122 s, and 2 s in the control. With the fix, 62 s. |

## First watches and moved ids

| Commit | Scenario | Operations | Violations | Cause |
|---|---|---|---|---|
| 504aa1a7 | Honest histories with 23 recoveries | 812 first watches | 0 | Weak: a wrong path in the harness failed most transfers |
| With the fix below | 138 transfers, 12 recoveries and 12 upkeeps | 850 first watches | 0 | |
| 388c0193 | Two robberies, with a first watch that is killed or stopped | 40 stops | 0 | |
| 504aa1a7 | Numbers between batches | One scene | 1 | `lookout-first-watch-forgets-numbers-between-batches`. The control passed, and so did e962caa4. |
| Not noted | Dumps that move ids, two seeds | 28 dumps | 1 | `lookout-imported-holder-keeps-a-moved-id` |
| Around 504aa1a7 | A missed name among 100,000 holders | | Slow | 1 s, against 0.15 s before and 0.12 s after 6ddfd437. One run timed out beside other tests. |
| Not noted | The JavaScript example under restarts, a long IRR query, planted files | | None noted | Two runs failed in set-up, and one step had a wrong command |

## The operator's tools, at 498ac8f9

A *life* is a registry with two to six recoveries, and backups, restores and upkeeps. Each tool is killed at random file operations and run again, and changes from 0.13.0 to main at a random step.
No acknowledged change or document was lost, and no root was wrong.

| Scenario | Runs | Kills | Not passed | Cause |
|---|---|---|---|---|
| First drafts of the harness | 4 | Not counted | 4 | Its flags and filter |
| Plain lives | 6 | 203 | 2 | A killed `rule` of 0.13.0 blocks its directory; `vault-killed-recover-with-member-key-cannot-resume` |
| Delivered seeds; mirrors absent, wiped or replaced | 10 | 487 | 6 | Four audits lacked `--source`, and showed `vault-no-mirrors-second-recovery-spoils-every-backup`. One is the member's key again. In one a replica did not take the seed: **not traced**. |
| Restarts, a writer, rulings that reach behind a recovery | 2 | 81 | 2 | The harness |
| `--wait`, abandoned upkeeps, a thief's erasure | 17 | 520 | 7 | Four were the harness, and three `vault-document-get-refuses-an-operator` |
| SIGINT, SIGTERM and a full disk | 5 | 250 | 1 | A backup from between an erasure and the recovery that voids it: see the leads |
| Upkeeps signed apart, with trustees of 0.13.0 | 6 | 119 | 0 | |
| 1.5 million entries from 0.13.0, with workers killed | 4 | 24 | 1 | Only a count of unwitnessed entries differed, probably since only a worker had the replica's disk |
| A read-only backup as seed and source | 1 | 0 | 0 | |

## Full disks again, at ae1a825b

The scenes had three replicas, and were compared with 0.13.0.

| Scenario | Operations | Violations | Cause |
|---|---|---|---|
| Recorder, from 0.13.0: upgrade, full and lost disks, a storm, a replacement | 8,522 | 0 | |
| Recorder: really full disks, power, upkeep, a storm | 6,459 | 0 | |
| A first batch of the scenes below | 12 runs | **12** | The harness demanded an erasure at mirrors that no trustee had passed on. Not all were run again. |
| A replica away through an erasure; random faults; 3 MB free | 9 runs, some mixed with 0.13.0 | 0 | |
| 1 MB free for a document of 2 MB, and the leader killed | One scene | Writes stop | One is full and one dead. 0.13.0 stops too. |
| A cramped follower restarts after an erasure, and the leader dies 20 s later | 5 variants | Writes stop for 27 s or more | It stays out of Raft for a minute, as in 0.13.0. After 80 s, both pass. |
| Both followers restart with 450 KB free, and no mirrors | 6 runs | **6** | `brim-stored-documents-take-the-logs-room`; 0.13.0 failed 3 of 5. It passed with mirrors, 700 KB or no erasure. |
| The scripts of four earlier finds | 4 runs | 0 | |

## Cuts, deliveries and branches

| Commit | Scenario | Runs | Violations | Cause |
|---|---|---|---|---|
| ae1a825b | Cuts at a backup's end, with a later receipt | 3 | 2 | `sever-receipt-after-a-backup-hides-its-cut`. One more lacked a field in its ruling. |
| ae1a825b | Delivered seeds that lack documents, some with 0.13.0 | 6 | 0 | In one, a replica of 0.13.0 served no certificate |
| With that fix | Cuts, and orders on members' keys | 10 | 0 | One first lacked a flag |
| With that fix | Chains of recoveries | 7 | 0 | Four had a stale key in the harness. A paused source cost 37 s, as in 0.13.0. |
| Either | 33 interrupted runs; 362 receipts; an earlier find | 3 scenes | 0 | One first failed in set-up |
| 757b8720 | A stolen log key's branch, in a hole of the newest note | 4 | **4** | `branch-a-hole-lets-an-unsaved-branch-be-cut-at`. 0.13.0 refuses it, but with no receipt both accept it. |
| 757b8720 | Other branches, the controls, and the script of the `sever-` find | 11 | 0 | Eleven earlier runs made no branch, by a fault of the harness |

## Shifted ids

One replica, and the only faults were kills of `reconcile`.

| Commit | Scenario | Operations | Violations | Cause |
|---|---|---|---|---|
| ae1a825b | Dumps that move ids, 14 seeds | 316 dumps | 2 | `shift-freed-numeric-id-cannot-come-back`, and a documented exchange of ids. A first try had no program. |
| ae1a825b | LACNIC's rows with counted ids; seven earlier finds | 5 dumps, twice each | 1 | A shift of 200 ids made 1,434 changes: a known issue |
| A draft of ebc720ce | Buyers of first rows, claims, and AFRINIC's files | 140 dumps, and AFRINIC's twice | 0 | |
| 0ce9b6b5 | Dry runs, compared by their counts with those of 0.13.0, and of main without two fixes | About 1,900 dumps | **About 570** | Wrong in all three, mostly with counted ids; **not examined one by one**. None was wrong in main alone. |
| 0ce9b6b5 | New keys for all organisations | One scene | 1 | `order-new-keys-for-all-make-buyers-their-sellers`. The control and 0.13.0 passed. |
| 0ce9b6b5 | Moved ids under kills, AFRINIC's files, an earlier find | 22 dumps, and two scenes | 0 | |
