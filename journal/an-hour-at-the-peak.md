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

Latency counts from the planned time, so the 1% of lookups that waited may be the 7 s of the recovery's change of replicas. That was not traced. The disks grew as in the hour. Heaps rose by up to 79 bytes an entry, which is more than the hour's 29, probably since the state grows fastest while records get their first edit. The run is too short to show more of that. **A whole hour at 150,000 lookups was not run.**

## Left

- A node that started from a recovery's seed [kept files of its sources open](bugs/complete-archive-keeps-its-sources-open.md), which is now fixed.
- The monitor still held 197 MB of its first audit's stored state after 30 minutes. That did not grow either.
- Not run: 4 million records, real disks, an idle cluster, RDAP, WHOIS and feeds under load, and anything that happens daily.

## The whole hour, at full size

The question, written before the run: does 0.19.0 hold 150,000 lookups and 2,000 updates a second for an hour on 4 million records, through faults, sittings and a recovery, and does only the log grow?
The shared 32 cores cannot say, since the load alone needs 13 of them. One borrowed machine of 32 cores is the least that can.
