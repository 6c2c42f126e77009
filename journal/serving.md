# Serving: the benchmark, and what it changed

The aim was that one 8-core replica carries the whole peak of 150,000 proven lookups a second during
2,000 updates a second. All runs are on 4,000,000 records of 30,000 holders unless they say otherwise.
Latencies are p50 / p99 / p99.9 in milliseconds. No run had a wrong answer.

"Separate machines" are virtual ones (AMD EPYC, Zen 5; 8 cores for each replica and each load machine),
joined by tunnels that run on their own cores. Round trips are 20 to 250 ms to the 40 witnesses and 50 ms
to the mirrors. Six witnesses are off, six answer 4 s late and three lie, so a round needs every one of the
other 25. Where several machines send lookups, a percentile is the worst machine's.

## How answers are checked

A proof ties an answer to a root, so it cannot show that the replica applied an update wrongly. Checking
a sample of records would have been quicker to start, but a sample is also a small working set, which
flatters a trie whose cost is cache misses. So each run reads the whole registry first (5 to 9 s) and draws
from all of it.

Updates keep to one under way for each record. With Zipf's law the busiest record would otherwise get
over a hundred edits a second through five replicas, and the rules refuse one that a later edit overtook.

## Pipelining

The first profile, on a shared machine at 30,000 lookups a second for each replica, had 15% of the time in
making proofs, 18% in system calls and 28% in the scheduler. The trie was not the first problem.

| Option | Result |
|---|---|
| A connection for each lookup under way | Separate machines: one replica stops at 88,000/s, on 4.1 cores (47 µs each). |
| Bursts of up to 64 requests on 12 connections, once more than 4 are under way | 206,000/s on 3.75 cores (18 µs each). **Kept**; `NoPipelining` is the other. |
| `fasthttp.PipelineClient` | Not tried: it has no limit on a reply's size, and replicas are not trusted. |
| Huge pages under the heap | Proving went from 10.1 and 12.1 µs to 8.7 and 8.8 (shared machine). Not kept at first, since the trick that works needs the heap's size in advance. Replicas now ask for 8 GiB of addresses. |

In both of the first two rows the replica had cores to spare, so the limit was probably the tunnel: 206,000
answers are 3.2 Gbit/s. With pipelining, proofs are 57% of the replica's time, and most of that is waiting
for the trie's nodes to come from memory. The trie was left as it is.

Pipelining helps a few heavy clients. A crowd of light ones gets the first row, so both are reported.

## Overload

Offered 40,000 updates a second in requests of 100, five replicas saved 24,500. That was fine, but the rest
took 2.9 s to be refused (p99 6.9 s) and 3,400 ended unknown. The client treated "the next round is full"
like "there is no leader", and asked every replica again for 2.5 s. Each passed the request to the one leader,
which checked every signature before it looked for room.

Now the leader looks for room first, and marks the refusal `busy`, which the client reports at once.
Offered 70,000 a second on one 32-core Zen 3 (a small registry), five replicas saved 40,500 with a p99 of
1.1 s over all outcomes, refused the rest in 128 ms (p99 324), and left none unknown. Lookups went on, at a
p99 of 122 ms.

An address past the replicas' own rate limits still waited 2.3 s to hear so, because every call backed off and
tried again. Refusing all at once would break a program that pages through a long answer under a low limit. So one
call at a time may wait, and the others fail at once. It takes most replicas saying `busy`, or one liar could turn
an election into refusals. A write in doubt always waits.

## One replica, and a tail that was the load's own

One replica, which also led, had 8 cores of an idle 32-core Zen 3, over loopback. It carried 150,000
lookups a second on 4.7 cores and 300,000 on 6.3, and 400,000 only with a queue. Without pipelining its
limit was 202,000, and with 100 lookups a request 442,000. But the p99 at 150,000 was 60 to 122 ms, with a
p50 of 0.5.

| Guess | Test | p99 at 150,000/s |
|---|---|---|
| The replica's collector, which takes 0.2 s | `GOGC=off` | 136 ms: wrong |
| The client's fsync of each checkpoint | its memory in RAM | 65 and 118 ms: not the main cause |
| The load starting 16,000 senders as the clock started | the slowest lookup of each second showed it; they now start earlier | 28, 56, 59 ms |
| The load handling a round's 1,000 receipts beside its lookups | updates from a second process (and 20 s runs, not 15) | **11.5, 12.6, 16.9 ms** |
| The replica making those receipts all at once | at most two at a time, behind a channel | 9.5, 10.6, 49 ms: no clear gain, not kept |

So to measure the tail, send updates from their own process, as real members do. At 300,000 a second
the p99 was 101 to 163 ms from a single process, and was not measured from two.

## The tail at 300,000 a second

A timeline of slow lookups, laid beside both processes' collections and the client's steps at each new checkpoint,
showed three causes. Runs are on idle 32-core Zen 3 machines, one replica on 8 cores, but some hosts were busy
and differences under a half mean little.

| Cause | Change | Effect |
|---|---|---|
| Marking the trie took 0.35 s of every 3.5, and the replica fell behind. The test with `GOGC=off` above was at half the rate, behind a larger stall. | [Packs](state-trie.md#packs), huge pages, and `GOGC` 30 for 40 | Marking takes 14 to 59 ms. |
| A checkpoint wakes a thousand writers, and Go polls no socket while it has goroutines to run. The client's request for that checkpoint waits behind them, and all its lookups wait for that. | Receipts take turns on a quarter of the cores. This is the option dropped above, now measured at the step that it affects. | Taking in a checkpoint: median 12.4 ms, then 7.5. |
| The client then checks the cosignatures, 2.2 ms, and writes the checkpoint, 1.3 to 2 ms (once 672 ms on a busy disk). | The check uses more cores. The write stays, since the client must never go back. | 1.1 ms to check. |

| 300,000 a second, 20 s | p99 |
|---|---|
| Before (67fed57) | 175, 122, 146 |
| With those changes, and also up to 48 lanes and 6,000 senders (22b2a0c, measured at 0af7caa) | 336, 301, 69 |
| Back at 12 lanes, with 1,500 senders | 22, 34, 65 |
| 12 lanes and 512 senders (b724879). **Kept.** | 41, 36, 29 |

The second row was a wrong guess. The replica had idle cores while the load was behind, so more lookups in flight
looked like the cure. But the fetch of a new checkpoint then queued behind them at both ends: its median went from
6 ms to between 10 and 14. Lanes and senders were not varied apart on one host. The load now starts senders only as it needs
them, which also spares its collector their stacks.

What is left is mostly each run's first second, and a load that is using 16 of its 22 cores. Leaving that second out
would have made a better figure and no better product.

Not built: letting a busy client be answered from the previous checkpoint while it fetches the new one. It would
remove the stall altogether, but a replica would then knowingly answer from before a change that it had acknowledged.

## The tail without pipelining

At 150,000 lookups a second, each on its own connection, the p99 was 81 to 119 ms. The replica then uses 6.5 of its 8 cores,
so a stall takes three or four times its own length to drain. Slow lookups were laid on a timeline beside both processes'
collections and each step of a checkpoint. The machines are 32-core Zen 3 unless they are called shared.

| Cause | How it showed | Change | Effect |
|---|---|---|---|
| Linux doubles a process's table of descriptors as it fills, and waits for an RCU grace period each time. Nothing can be dialled or accepted meanwhile. | The first reply came after 69 ms, and that one backlog was the whole p99. The load's threads were waiting in the kernel while `FDSize` went from 256 to 1,024. | Replica and load grow the table once, beforehand (a447e12). | The first second's slowest lookup: 156 to 177 ms, and 37 to 60 with all four changes. |
| A round's thousand writers woke together, at its commit and again at its publication. They contended for the same channels' locks, and no socket was read. | The request for the new checkpoint reached its handler 2 to 6 ms after publication, with cores idle (shared machine). | Each writer wakes the next, and a small round is hashed on a quarter of the cores (f4b6fe9). | Not measured alone. |
| Each lookup allocated a few short strings, so in a collection every connection had to help mark. | 51 to 333 ms of core time in assists, in each collection | A usual lookup allocates nothing (d49470e). | Assists take 0.1 to 0.3 ms. The p99 of 14 s runs: 71 and 22 ms, then 12 and 17. |
| The scheduler's bookkeeping around each system call, and three timers a request | The profile | Raw calls, and a timer only for a call that may wait (e712a8f) | 2 to 5% less core time a lookup, and the table below. |

The first cause was mostly the load's own: one process stood in for 512 clients. The old replica under the new load had a
p99 of 24 ms, in one run on the quiet host below. The replica gets the same fix, since it meets the same wait when a
crowd arrives, but here the updates had already opened a thousand connections to it.

| p99 of 20 s runs, in turn | Before (33cfdff) | All but the raw calls | All |
|---|---|---|---|
| 150,000/s without pipelining, a busy host | 119, 93, 92 | 58, 31, 28, 32 | 40, 29, 21, 19 |
| The same, a quiet host, each after a run at 300,000 | | | 12.5, 11.6, 14.7 |
| 300,000/s pipelined, the quiet host | 19, 61, 26 | | 10.6, 7.9, 7.6 |

Waking writers in turn could have slowed them. At 10,000 updates a second on 6 shared cores, six pairs of runs had an update p99
of 1,540 to 2,408 ms before and 1,540 to 2,392 after. The lookups beside them went from 52 to 116 ms, to 20 to 55.

The raw calls were a close decision: 130 lines, for Linux only. They stay because they won all nine pairs that were run, five of
capacity and four of latency, and because the spare cores are what drains a stall. They were [removed later](leading.md#raw-sockets).

| Not kept | Why |
|---|---|
| `GOGC` 50 for 30 | The p99 was 11.6, 7.8 and 7.3 ms on the quiet host, in 2.5 GiB against 2.4. Under overload a replica already reaches 3 GiB. An operator with memory to spare can set it. |
| Touching the load's whole heap before the start | The first 60 ms had almost no page faults, with it or without. |
| `GODEBUG=gcshrinkstackoff=1` | p99 22 against 20, one run each |
| An event loop of our own | Not built. By the profile it could save about 15%, for a second HTTP parser that TLS could not use. |

Capacity without pipelining hardly moved: 200,000 to 243,000 a second by host, against 200,000 and 212,000. A quarter of
the replica's time is proofs, mostly waiting for memory, and the kernel's TCP is the largest part of the rest.

Two things are left. A collection takes two of the eight cores for 45 ms, every four or five seconds, which is more than
is spare. And for 100 ms after the step from no load, both processes run on fewer cores than they have work for. That
looks like the system being slow to spread threads over idle virtual cores, and was not traced further.

## A leader's death after a leap

Two of three runs with the leader killed had updates of 3.5 s (p99 2,867 and 2,933 ms, at 70e4faf), and the other 1.4. The guess was that restarting the
cluster between runs had made the term leap. On one small registry, three runs at terms 4 to 10 had slowest updates of 946,
1,114 and 1,081 ms. After two replicas were started 4 s late, three more had 3,703, 3,539 and 3,064. `MayLack` stayed true
for every later term, so each new leader asked the witnesses before the mirrors, waited for the slow ones, and surveyed
them all before its first round. Since 46cb008 the doubt ends once a round is saved after the leap. With a leap forced
before each of three runs on 4,000,000 records, the slowest updates were then 1,425, 1,401 and 1,417 ms.

## Five replicas on separate machines

One run each, before the changes to overload and to the tail above.

| Run, during 2,000 updates a second | Lookups | Updates |
|---|---|---|
| 150,000 lookups a second, 1.8 cores a replica | 2.8 / 12.5 / 32 | 459 / 782 / 799 |
| 600,000, 2.6 to 3.2 cores a replica | 7.0 / 63 / 84 | 465 / 786 / 799 |
| 150,000, all to one replica | 5.7 / 74 / 87 | 440 / 770 / 786 |
| 150,000, the leader killed once in 60 s | 2.6 / 9.7 / 17; slowest 270 | 504 / 1,270 / 1,810; slowest 1,892 |
| 150,000, another 12 witnesses frozen every 2 s | 2.7 / 10.8 / 19 | 533 / 1,131 / 1,163 |
| 150,000, with 10,000 updates a second | 3.2 / 26 / 47 | 635 / 959 / 1,057 |
| No lookups, every witness restarted | | 465 / 1,278 / 1,417 |

No lookup failed, and no update was refused or left unknown. A replica held 2.3 to 2.6 GiB, and at most 2.9
at 2,000 updates a second. The killed leader served again 3.9 s after it was started, from an empty page
cache. Its death leaves little margin under 2 s. The tail at 600,000 was not traced, and has not been run since.

The second time (7c2a2fd) the replicas had 4 cores each, and the peak's p99 was 24 to 27 ms, where we expected less than the
12.5 above. At 5,000 lookups a second it was already 10 ms, and the median 3.7. Each machine's tunnel took as much processor as
its replica. On one machine, in turn, release 0.2.0 gave a p99 of 8.9 and 8.6 ms at the peak and 34c5fd9 gave 8.6 and 7.1, so the
code had not got slower. We infer that the tunnels were, but did not trace them. The first pair of that comparison met a busy
host: 144 and 336 ms, and with the leader killed 5,669 and 1,229.

For growth, replicas were held to one core, since with more of them something else gave out first: near 290,000 lookups a second in all,
with the replicas using under half their cores. A first series offered 110,000 to each. Three of its five steps lost load machines that
were still reading the registry at the start time; the other two carried 228,000 on three replicas and 336,000 on five.
The complete series, which docs/figures.md gives, carried 213,000 and 286,000.

## More witnesses

Every node on one machine, a small registry, 2,000 updates a second, one run each.

| Witnesses | Machine | Update p50 / p99, all honest | With 30% off and 7.5% signing badly | Leader's cores | Restart of all | Recovery, to serving |
|---|---|---|---|---|---|---|
| 40 | 8 cores | 344 / 655 | 297 / 553 | 0.7 to 1.0 | 0.4 s | 1.0 s |
| 200 | 28 cores, shared | 324 / 578 | 317 / 590 | 1.7 | 2.4 s | 1.8 s |
| 1,000 | 8 cores | 623 / 1,319 | 578 / 991 | 1.5 | 145 s | 19.8 s |

A checkpoint is 3.5, 15.6 and 76 kB, and takes one Zen 3 core 1.9, 8.4 and 41 ms to check. Lookups wait for
that check, and at 1,000 witnesses their p99 on the crowded machine was 0.3 s. The client was also checking
each checkpoint once for every replica. It now shares one check; the gain has not been measured.

A restart of all is quadratic, since each witness asks a quorum of the others before it signs: 625,000 calls,
here on 8 cores.

## Beside Tessera

Same 8-core machine, one after the other: 25 of 40 witnesses on loopback, 12 paused, 2,000 writes a second.

| System | Between checkpoints | p50 | p99 |
|---|---|---|---|
| Cadastre, five replicas and three mirrors | 500 ms | 311 | 578 |
| Tessera v1.0.4 with litewitnesses, one node | 500 ms | 334 | 864 |
| The same | 100 ms | 125 | 205 |

Both mostly wait for the next checkpoint, so the interval decides, and Tessera at its shortest is the fastest.

## Beside etcd

Five replicas, then five members of etcd 3.7.4, on the same 10 cores of a shared machine, with the load on 18
others. Each held 500,000 records and took no writes. One 5 s run each. etcd reads one 160-byte value by its
key and proves nothing.

| Offered a second | Cadastre | The same, without pipelining | etcd, linearizable | etcd, serializable |
|---|---|---|---|---|
| 50,000 | p99 4.8 | | p99 16 | |
| 100,000 | p99 16 | p99 27 | 96,000 carried | p99 26 |
| More | 300,000 carried, p99 110 | 296,000 of 300,000 | 97,000 of 150,000 | 135,000 of 200,000 |

## Not measured

The present server has not run at 600,000 lookups a second, and one 8-core replica has not carried the peak within 20 ms
across a real network. [The witness's journal](witness.md#on-a-thousand-machines) has the run on 1,000 machines.
