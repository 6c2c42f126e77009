# An hour at the peak

## The problem

No cluster had run for over five minutes. A leak of 100 bytes a change, or of one goroutine a fault, would not have shown, and the fault drills restart their nodes so often that they hide one.

## The method

`cadastre-drill bench soak` joins what existed. Package `load` sends the peak and judges every answer. Package `faults` records 30 actions a second beside it, strikes through its proxies, and has the record checked. New are a script (a fault every 40 s, a sitting every 10 minutes, a robbery and a recovery at four fifths) and a sampler.

- Two replicas, a mirror, the follower, the monitor and some witnesses are never killed by a fault, only frozen or cut off.
- Only replicas had Go's metrics. Now every server has, with the live heap, since resident memory swings by half.
- Growth is the least value in the last quarter of a life, less the least in the second. A backlog or a file that awaits compaction raises a mean, and not a minimum.
- The command fails on a wrong answer or a broken promise, and not on growth: telling a cache that fills from a leak took a heap profile each time.

The recorder was the other candidate. It keeps every operation, and the peak is 7 million changes an hour.

## Every run

All had 5 replicas, 3 mirrors, a follower and the monitor, with their files in memory, on 32 cores that other work kept overloaded. All but the first had 40 witnesses and a million records, and were offered 2,000 updates and 30,000 lookups a second. The programs were 0.17.0 with the new metrics, and a signal that writes a heap profile.

| Run | Load average | Updates saved, lookups answered, a second | Wrong answers, violations | Note |
|---|---|---|---|---|
| 70 s, small | 95 to 335 | 87 of 100, 446 of 500 | 0, 0 | A fault every 4 s |
| 150 s | 110 to 160 | 1,593, 16,960 | 0, 0 | The whole cluster had one session's share of the processors. Each node now has a session, as under `up`. |
| 60 s | about 180 | 2,000, 30,000 | 0, 0 | No fault struck while the load ran |
| The hour, first try | 150 to 240 | Stopped after 2 minutes | Not checked | In a partition the waiting updates took all 20,000 descriptors of the drill, and so broke its proxies. At most 2,000 now wait. |
| The hour | 57 to 301, median 128 | 1,953, 23,871 | 0, 0 | Below |

The hour had 86 faults, 6 sittings and a recovery, which quarantined the 158 changes that an independent replay skips. The log ended at 7,340,099 entries, and all nine copies matched. The record had 241,945 operations. Reading back and checking took 7 minutes, and the whole run about 36 GB of memory and files.

**It is no measure of latency.** Of 7.2 million updates, 93,221 were refused and 75,225 ended unknown, and the p99 was the timeout of 10 s. A fifth of the lookups missed that timeout. Many faults stop writes on purpose, but the likely main cause is the drill's own process, which verifies every answer and carries every link. It got 3.2 cores, where the calm run took 3.6, and the trustees' commands shared them. The recorded clients missed 0.2% of their reads, and each replica used under a core. I did not separate the causes further.

## What grew

No leak was found. Goroutines, descriptors, sockets, mappings and series were flat or had levelled off in every role.

| With the log | Bytes an entry | Where |
|---|---|---|
| Segments | 78 | Replica, mirror, follower, monitor |
| Hints | 8 | The same, with fewer at the monitor |
| The index for history | 2.4 | Replica, mirror, follower |
| The chronicle, in one file for 256 entries | 48 | Follower. The manual had not said so, and it is never pruned. |

| Live heap, least in five minutes, MiB | Minute 10 | 25 | 45 | 55 |
|---|---|---|---|---|
| Replica | 569 | 609 | 644 | 625, in a process 6 minutes old |
| Follower | 427 | 469 | 504 | 486 |
| Monitor | 563 | 599 | 619 | Restarted |
| Mirror | 76 | 75 | 74 | 79 |
| Witness | 3.6 | 3.6 | 3.7 | 3.8 |

The first three rose, at 11 to 29 bytes an entry, and I took that for a leak. But in the profiles it is the trie's packs, and the state itself grew: the load adds a field to each record that it edits, and a deleted record leaves a tombstone for 4 million entries. A whole snapshot had 203 MiB at the start, and 237, 253 and 260 at about minutes 17, 36 and 49. The rest of a replica's rise is its cache of searches for resent changes, which stops at 32 MiB. A new process was back within 20 MiB of the old one.

These grew, and have a bound. For the last three I read it in the code, and the hour did not reach it.

| What | Seen | Bound |
|---|---|---|
| A state file | 203 to 343 MiB, and rewritten twice | Patches never outweigh the state |
| The Raft log | 16 MiB at most, and as much in reserve | Compaction |
| A witness's checkpoints | 0.4 MiB | Thinned, to one an hour in the end. The monitor's `dates/` has a copy of each witness's. |
| A mirror's bases | 70 to 85 MiB each, and three for each sitting under load | Those of 200 days, and a few older |
| The monitor's reference states | Three, of 711 MiB together | One for its progress, and one for each of four waypoints |

Sittings took 78, 84, 99, 100, 147 and 57 s, which looked like growth with the log. But each starts from the last base, and a trustee who was run apart from the drill's process replayed from the newest in 11 s.

## The whole peak, for twelve minutes

8a0116c3 ran with the default 150,000 lookups and a sitting every 3 minutes, under a load average of 20 to 75. The drill took 12.6 cores, where it got 3.2 in the hour. It verified 107,999,488 lookups, and 512 failed. Of 1,440,000 updates, 6,779 were refused and none was unknown. There were 17 faults, 4 sittings and a recovery, with no wrong answer and no violation in 62,818 recorded operations.

| | p50 | p99 | Slowest |
|---|---|---|---|
| Lookups | 18 ms | 6.8 s | 10.0 s |
| Updates | 174 ms | 1.9 s, or 1.4 s for those saved | 6.3 s |

Latency counts from the planned time, so the 1% of lookups that waited may be the 7 s of the recovery's change of replicas. That was not traced. The disks grew as in the hour. Heaps rose by up to 79 bytes an entry, which is more than the hour's 29, probably since the state grows fastest while records get their first edit. The run is too short to show more of that.

## The whole hour, at full size

The question, written before the run: does 0.19.0 hold 150,000 lookups and 2,000 updates a second for an hour on 4 million records, through faults, sittings and a recovery, and does only the log grow?
The shared 32 cores cannot say, since the load alone needs 13 of them. One borrowed machine of 32 cores is the least that can.

The servers were 0.19.0, and the command was `bench soak --records 4000000 --sit-every 20m`. The drill had cores 0 to 14, the servers 15 to 27, and the monitor, the trustees and the recovery 26 to 31.
Two minutes on a real disk came first, and showed that its 24 GB would not do. So the hour's files were in memory. They took up to 26 GiB and the processes 33, and about 1 GiB was in swap when we looked.
Three sittings, in place of six, kept the bases small enough.

**It held.** There were 86 faults, 3 sittings, and a recovery that quarantined 143 changes. Every answer was checked, and none was wrong. The record of 333,657 operations broke no promise. The log ended at 7,975,913 entries.

| | A second | In all | Failed | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| Lookups | 149,999.6 | 539,998,464 | 1,536 | 0.33 ms | 3.3 s | 9.4 s |
| Updates | 1,990.8 | 7,166,965 | 32,856 refused, 179 unknown | 144 ms | 1.0 s | 5.1 s |

The load now notes each second's failures and its slowest request. A fault's seconds run from two before it is struck to one after every node is well.

| When | Seconds | Lookups failed | Updates unsaved | A second's slowest lookup: median, worst | The same for updates |
|---|---|---|---|---|---|
| Calm | 2,528 | 0 | 0 | 31 ms, and 3.6 s as the recovery's backlog ended | 248 ms, 800 ms |
| Sittings | 342 | 0 | 0 | 35 ms, 117 ms | 255 ms, 536 ms |
| Faults | 698 | 0 | 21,961 | 36 ms, and 5.9 s in the recovery's backlog | 261 ms, 4.6 s |
| The robbery and the recovery | 32 | 1,536 | 11,074 | 6.2 s, 10 s | 2.3 s, 10 s |

Of the faults' unsaved updates, 13,058 met one-way partitions, 6,546 a leader that was cut off, 1,522 slow links, and 835 the recovery's backlog. No kill, restart, pause, empty disk or bad witness cost one.

The lookups' p99 is one event. The intruder stops every replica for about 10 s, and the recovery replaces them 20 s later. The load used 12.4 of its 15 cores, so it needed until 51 s after the robbery to catch up. Outside those seconds no lookup took over 725 ms.
This load still [cut late updates off](bugs/load-cuts-its-own-updates-off.md), which may explain the 179.

| What grew, from the second quarter to the last | MiB | Bytes an entry | Bound |
|---|---|---|---|
| Segments and hints, in each copy | 395 to 692 | 86 | None: it is the log |
| The follower's chronicle | 84 to 250 | 48 | None, as before |
| A replica's live heap | 1,422 to 1,525 | 37 | The state, which the load's edits enlarge, and a cache. No profile was taken this time. |
| The monitor's, and the follower's | 1,451 to 1,525, and 1,347 to 1,370 | 27, 7 | The same |
| A state file | 846 to 977 | 47 | Twice the state |
| A mirror's bases | 238 to 491, and 968 at the end | | Those of 200 days |
| The monitor's reference states | 783 to 2,438, and 3,286 at most | | Five states |

Goroutines, descriptors, sockets, mappings and series were level. A replica was resident at 2.5 GiB at most, and the monitor at 4.2.

Sittings took 93, 157 and 92 s for two trustees in turn, and `recover` 15 s. The slowest healing was 44 s, after a mirror and a replica lost their disks at 6.4 million entries.

### Where the processors went

| | Cores | Of which |
|---|---|---|
| A replica that follows | 1.5 | Proofs 19%, sockets 22%, the scheduler 27%, applying rounds 5% |
| The leader | 2.0 | The same, and 0.2 cores for admission and 0.1 for the cosigners |
| The load | 12.4 | Verifying proofs 28%, sending and reading lookups 28%, the scheduler 14%, judging 4%, looking at the client's memory 4% |

Nothing there is both cheap and safe to take. The scheduler's share is threads that wake for one request. The look at the memory is what keeps a client from answering behind another process.

## Left

- A node that started from a recovery's seed [kept files of its sources open](bugs/complete-archive-keeps-its-sources-open.md), which is now fixed.
- The monitor still held 197 MB of its first audit's stored state after 30 minutes. At full size it had 620 MiB of deleted files open for all its life. That does not grow either.
- Not run: twice the lookups, real disks, an idle cluster, RDAP, WHOIS and feeds under load, and anything that happens daily.

### The peak again, on a machine of its own

The question, written before the run: does 0.20.0 still answer 150,000 lookups a second beside 2,000 updates, as 0.17.0 does? The hour was of 0.19.0, and the runs in turn were spoiled by their host. One borrowed machine of 32 cores is the least that can say.

**It does.** `time-writes.sh D peak` first gave 0.17.0 143,306 and 137,099 lookups a second, and 86f9a48c, in turn, 130,546 and 119,123, with none failed. That looked like a loss of a tenth. But the host was withholding cores,
and each build is loaded by its own drill. So the same two clusters then got 10 s from each drill. All six runs held the rate, on the same cores.

| Servers | Drill | Lookups a second | Updates: p50; p99, ms | The replicas' cores |
|---|---|---|---|---|
| 0.17.0 | 0.17.0 | 149,993 | 156; 270 | 10.7 |
| 0.17.0 | 86f9a48c | 149,851 and 149,709 | 148; 252, and 150; 262 | 10.5 and 11.0 |
| 86f9a48c | 0.17.0 | 149,928 and 149,870 | 153; 262, and 150; 264 | 10.4 and 10.9 |
| 86f9a48c | 86f9a48c | 149,799 | 139; 248 | 10.5 |

Offered 200,000 lookups and no updates, the old servers gave 189,520 and 182,984, and the new 191,603 and 200,000. An earlier series, on a host that withheld over a quarter of its time, missed the rate in two of three new runs, once with 387,945 failures, and in one of three old ones.
