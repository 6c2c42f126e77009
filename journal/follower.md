# The follower

**Problem.** Every server of reads was a Raft voter with the log key, so each public WHOIS host was a way in, and 15 replicas made updates' p99 2.6 times that of 5.
A replica with a made-up key could trail the mirrors, but by 5 s. And whoever holds the replicas decides what readers see until a recovery.

## What an empty disk starts from

| Option | Verdict |
|---|---|
| The newest cosigned state | During an intrusion that is the intruder's, with a true proof. |
| Every change and every seal from the founding | A seal costs ten times its changes, and an old false one bears on no answer. |
| **Every change from the founding, in bulk, and the last seal** | The state is legitimate by construction. If the last seal is false, the seals are searched for the first. 1 million records took 6 to 8 s, and 4.7 million entries 12 to 28 s, of which 9 to 19 were the download. |
| Another follower's state | `--start-from`. It is off because that follower must be trusted, and replicas do not offer theirs. At 4.7 million entries it gained nothing (15 s), since a catch-up copies its first million entries tile by tile. It was not timed on a longer log. |

So a new follower misses a false seal that true ones have followed. Its answers are true all the same, and its status says from where it checked seals.

A follower that starts after a forgery has the true state, and no checkpoint that proves it: replicas and mirrors show only their newest. We first meant it to ask a held follower, or serve nothing.
But each witness and mirror keeps its own old cosignatures, and those of one size join into a full checkpoint. The same search brings an old disk up to the last true seal.

A state file counts only if `follower.json` names its root. A replica's rule, any state that the log seals, would take a copy of the intruder's.

## The engine

A replica's `execute` stops at the first invalid change, so it cannot go on with the legitimate state. The monitor's loop goes by the witnesses every 500 ms, which is 80 calls a second for each
follower and yields no full checkpoint to serve. So the two share what lies between: the replay of a tail, the proof of an extension, and the choice of the first forgery.
The follower keeps only the state between rounds, with no ledger or remarks. That leaves irregular changes to the monitor, and means that its directory is not a prepared audit's.
Keeping an audit's progress too would take a second saved state, on a host that faces the public. An audit there reads the follower's log, and so only the replay is left to pay.

At a recovery it opens the epoch on its own state, and compares that with the root that the trustees signed. Without a ruling they agree, and nothing is replayed.

## The feed

Mirrors learn a round's cosignatures only with the next round, so polling them lags by up to 2 s when idle. One call that waits for the next round brings its checkpoint and entries in one trip.
A server has one goroutine watch its view for all such calls, and reads a round once for all. Polls of every upstream each second only catch a feed that lies or trails.

## Measured

2,000 single updates a second, 7 witnesses, all on one machine and disk that other work kept at a load of 10 to 50 on 32 cores. No answer was wrong.

| | Runs |
|---|---|
| Lag p50 / p99, 2 followers in a chain, 1 million records, 8 cores, ms | 39 / 147, 20 / 41, 11 / 659, 19 / 85, 14 / 96 |
| The same, 20 followers on 4 cores, 200,000 records, 33 s | 100 / 1,745, 65 / 1,122, 78 / 913 |
| Updates' p50 / p99 in those runs, 5 replicas and the load on 4 other cores | 188 / 1,122, 201 / 442, 218 / 680 |
| The same with no follower, in turn | 210 / 2,056, 207 / 2,130, 207 / 1,044 |
| The replicas' cores, with 20 and with none | 1.84, 2.05, 2.15; 2.05, 2.06, 2.09 |
| Cores for 30,000 lookups a second: follower; replica | 1.29, 1.41, 1.46; 1.25, 1.25, 1.58 |
| Peak memory at 1 million records: two followers; replica, MiB | 872, 810; 998 |

A follower takes 0.14 cores for those updates, so twenty kept their four cores three quarters busy. A first start's replay peaks above a replica: 0.7 to 1.1 GiB against 0.46, at 4.7 million entries.

Runs of 15 s had updates' p99 at up to 9 times that without followers. A chunk fills every 33 s at this rate, so only some short runs had one to seal, and the mirrors' processor time suggests that those were the slow ones.
In runs of 33 s the difference is gone. The tails are too noisy to show a ratio of 1.1, and we did not establish why the lag's p99 passes a second with twenty.
Syncing the log every 30 s in place of every second gave no gain that this noise shows.

### Apart from the cluster

With 20 followers on the cluster's own 32 cores and disk, 0.9.0 had updates' p99 at 582, 311 and 291 ms, against 239, 254 and 239 with none. That mixes what followers cost the replicas with what they cost the machine.
So `time-reads.sh followers` keeps the cluster on the same 16 cores throughout. The [figures](figures.md#last-measured-on-0110) have its latencies: 1.02 to 1.04 times with the followers apart, and 1.8 to 3.0 beside it.

| Cores in use, at 72f8cfba | None | 20 apart |
|---|---|---|
| Five replicas | 2.75, 2.71, 2.76 | 3.08, 3.08, 3.24 |
| 40 witnesses, which no follower calls while checkpoints come | 0.53, 0.54, 0.54 | 0.59, 0.60, 0.61 |

The witnesses rose by 11 to 13%, presumably since the virtual cores share real ones, and the replicas by 12 to 17%. That leaves at most 0.12 of a core for feeding ten followers, answering the polls of twenty,
and the benchmark's own polls for the lag. So nothing was changed. Whether cores or the disk hurt more beside the cluster was not separated.

## The monitor past its alarms

After one forgery every later seal is false, so "skip the alarm with this index" would raise a new one each round. An alarm now notes how far its monitor had checked, and whether the last seal was false.
It covers those entries, and the false seals that follow unbroken. Any later forgery or irregular change is new, as is a false seal after a true one that the running monitor saw.
While the seals stay false, a further change to the served state with nothing logged cannot be told from the first.
`--past-alarms` is off by default, since a supervisor that restarts the monitor would otherwise silence an alarm that nobody read.

## On a quiet machine

With 32 otherwise idle cores, [twenty followers lagged under 300 ms](figures.md#last-measured-on-0110), so the second above came from starved cores. Updates' p99 was 1.2 times that with none in two runs, and 2.4 times in one whose host was busy.
The followers shared the replicas' cores and disk. Only separate machines can show what they cost the replicas themselves.
