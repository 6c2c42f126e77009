# Overload: parcels, and a queue at each replica

## The problem

Past its peak, 0.7.0 saved fewer single updates, left tens of thousands unknown, and changed its leader. Each request was a call of its own to the leader, with a signature
check of its own. The only limit was a full round, so the excess waited in the leader's run queue, where nothing could refuse it. On 4 busy cores, 0.8.0 saved 14,000 of 50,000 and left 36,000 unknown.

## What was tried

Five replicas, 3 mirrors and 40 witnesses had 10 cores, and the load 22 others. Figures are updates saved a second, in three runs of 7 or 8 s. No run had an election or a wrong answer.
Each group of rows ran in turn, and on a host of its own.

| Build | Records | Offered | Saved | Offered | Saved | Unknown |
|---|---|---|---|---|---|---|
| 0.7.0 | 5M | 8,000 | all | 16,000 | 10,400, 13,400, 13,100, and none refused: p99 3.4 to 5.9 s, and the load fell behind | 1,075 in one run |
| Parcels and the queue (5edc7795) | 5M | 16,000 | 10,400, 15,200, 12,400 | 40,000 | 9,500, 10,400, 9,000 | 4,353, 0, 599 |
| One hold of the lock for a parcel, cheap refusals and a level queue (3c5b6b7a) | 4M | 18,000 | 15,200, 16,500, 15,600 | 36,000 | 13,200, 13,100, 13,600 | 0 |
| The client pauses for 25 ms after "busy" (44cfcd92) | 4M | 18,000 | 14,600, 14,200, 14,600 | 36,000 | 16,700, 15,900, 16,400 | 0 |
| It holds back three requests for each "busy" (60223136), on a host that withheld 2 to 7% of all cores | 4M | 18,000 | 10,000, 12,200, 12,400 | 36,000 | 13,200, 13,500, 15,300 | 0 |

The unknown outcomes came when the load could not open a file, most likely for lack of its 20,000 descriptors. The lower rate always ran first, 3 s after a restart, while the nodes still checked their archives.
The three changes of the third row were not measured apart. The last row had no rival on its host, so it does not show that three are better than a pause.
They were kept because a pause takes more from a slight overload than its excess.

- **A parcel is not one large request.** That would have needed no new call. But one wide change or one search of the log would hold up all, and deny the rest their turn.
- **One parcel at a time** gives the order and the back-pressure, and batches grow by themselves as the leader slows. A limit on the changes under way was not built: a failover among far witnesses rightly has thousands.
- **The first rule, "refuse while your oldest has waited 100 ms", swung.** It refused until the queue was empty, and an empty queue took the next half second as a burst.
  An overload now lasts until nothing has been refused for a second, and keeps 256 changes waiting.
- **Turns by request were unfair.** In the test's model, a sender of 500 at a time got 164,000 places and a sender of single changes 29,000. A lane now keeps its debt when it is empty.
- **A refusal is not free.** By the first row of parcels it took about 100 µs, against 480 for a saved change on all five replicas. The replicas alone therefore keep 80 to 87% of the peak at 2.3 times the load. With the Go client's help they keep all of it.

## Why changes still ended as unknown

The outside recorder offers five one-core replicas twice what they carry, beside ordinary clients that send conflicting and repeated changes. At a load average of 35 to 150, each build showed the next cause.

| Cause | How it showed | Now |
|---|---|---|
| Go runs timers before it reads sockets, so Raft counted silence while messages lay unread | By reading; the fix alone did not end the elections | Each tick passes through a pipe. A leader whose tick is late sends an empty heartbeat. |
| A flooded leader is slow to hear the cosigners, and a follower timed its own pings | The lead went from 2 to 1 and back in 1.3 s, and the slowest save took 7.7 s | The leader times the follower's whole answer. No later run had a handover. |
| A change in an open round was sent again, and could be neither refused nor awaited | 4 unknown at once | It joins the queue |
| The leader's heartbeats waited for its one processor, and its own slow pings spaced them out | Traced gaps of 150 to 560 ms, and one election in 2 to 4 floods | Heartbeats keep their pace. A replica that is refusing a flood waits four times as long. No election in 13 floods. |
| After an election, no refusal could stand | Conflicting changes were unknown | The doubt ends with the new leader's first saved round, if no replica has started |
| The client closed a request after 3 s | The same, with no election | It stays open, and a refusal waits for it |
| Two calls sent one change, and the second was refused as busy | One unknown in three floods | It asks again for the receipt |
| A connection past the limit was closed | 28 unknown in one flood | 429 |

Before, two floods left 6 and 10 of the ordinary changes unknown. With all of these, seven left none of any kind, in 1.3 million operations. The one outage of 30 s was not seen again.
Handovers back and forth would explain it, since that run's proxies also delayed the leader's pings, but its logs are gone.

Those floods are mostly plain HTTP, which no client holds back, and the one core pays for each refusal. They saved 73 to 97% of what was carried before. With 10 cores and the Go client, in turn with 0.7.0:

| Offered a second | 0.7.0: saved; unknown in all | d3e7ef06: saved; none unknown |
|---|---|---|
| 14,000 | 7,800, 10,500, 10,400; none | 13,300, 12,900, 13,000 |
| 18,000 | 8,200, 9,800, 10,800; 3,387, 6,919, 0 | 16,300, 14,900, 16,000 |
| 36,000 | 5,600, 5,900, 7,600; 105,000 to 126,000 | 15,600, 14,100, 16,100 |

## A quota for each round

The queues fill only if admission is the slowest step. Among far cosigners the outside recorder's flood passed with the slowest change at 5.5 s of its 8, and a starved machine took the rest.
Its scene for this moves every cosigner to 1 s away, two seconds into a flood on one-core replicas. That left 6,200 changes unknown, and 14,417 with only a longer wait for [late votes](bugs/late-votes-stop-writes.md).

Three limits ran in a model with no overlap (`quota_test.go`). Each cell is changes saved a second, and the longest wait in seconds.

| Limit | Near: 50 ms and 25 µs a change | Far: 700 ms and 25 µs | Starved: 700 ms and 700 µs | Slow: 3 s and 100 µs |
|---|---|---|---|---|
| On all unsaved changes: 2 s at the pace of admission | 37,200; 3.1 | 11,500; 2.0 | 1,030; **9.5** | 610; 6.4 |
| On all unsaved changes: 3 s at the last round's pace | 38,300; 3.0 | **5,800**; 1.8 | 960; 4.3 | 610; 6.4 |
| **On each round: 1.5 s at the last round's pace** | 36,100; 1.1 | 15,200; 2.4 | 920; 4.3 | 580; 6.4 |

A limit on the sum makes rounds large and tiny by turns, since room comes free just as the next is sealed. By the pace of admission, the tiny round's speed is then credited to the full draft behind it.
With the quota, the scene left none unknown, and its slowest change took 6.8 s.

A request that has waited 2 s in a queue is refused, but for the last 256. The first try refused all that had waited 1 s. On starved replicas that saved 73 a second, where 930 had been saved,
most likely because a parcel took longer than that, so each found the whole queue too old.

## A turnstile before the parser

With the quota, a burst of 10,000 callers at starved one-core replicas still left 3,912 unknown. The first guess was the least quota, since that is two rounds of it. It was wrong: in a trace, a round of 67 changes
took 8.8 s to commit. Raft's messages waited in Go's run queue, behind thousands of requests that were being parsed and refused.

So a write now waits at a turnstile, which lets 32 for each core through, and the next only once every ready socket has been read. In these runs the cosigners were far, and all nodes ran an eighth of the time, at load averages of 40 to 56.

| Build, each adding to the last | Unknown | Replies later than 10 s |
|---|---|---|
| The quota | 4,176, and none was saved | Not judged |
| A turnstile of 16, which refuses after 2 s | 2,537 | About 1,700 |
| It refuses after 500 ms in a crowd | 315 | 5,025 |
| A least quota of 512, not kept since it would refuse the peak among slow cosigners | 26, 0, 0 | 948 in the first |
| The turnstile takes 32, goes by the kernel's time of arrival, and holds no write for over 3 s. The least quota is 256 only among slow replicas. The leader waits 7.75 s, not 7. | 0, 1 | 0, 0 |

The late replies that were read were refusals that had awaited their turn. The last row's changes were not measured apart. Its one unknown came after 0.26 s: the change was in an open round already, and the leader had just found its quorum late.
The price is what is saved during such a burst: 151 and 66 a second, against 495 in the second row. With a quarter of the time it was 1,818, and none was unknown or late.

## What is left

A sealed change cannot be refused. So it still ends as unknown if two rounds together take over about 7 s, however light the load.

Nothing slows the leader for a follower that lags. With five replicas on 4 cores of a machine at a load average of 50, a follower's receipts took 2.5 s on average, and 128 of 80,000 updates ran out of time in one run.

## The thresholds at release 0.9.0

Each replica, the leader too, joins its clients' requests into *parcels* of up to 256 changes, at least 5 ms apart. The leader checks a parcel's signatures
together, and decides and answers each request by itself. The next parcel leaves once the last is admitted, or up to four among far replicas.
So the excess waits at the replica that took it, in a queue where addresses take turns (`internal/replica/fairqueue`).

An overload begins once that queue has stood for 500 ms, and a request has waited 100 ms. While it holds 256 changes, an address that has its share of them is then refused
with `busy`. One with nothing in the queue is refused only if a turn takes 500 ms to come. The refusal is on arrival, before any signature is checked, and a change that is saved already still gets its receipt.
Those addresses stay refused through an election, while 256 requests await it. A leader of 0.7.0 or 0.8.0 is sent each request by itself, with no such limit.

## Parcels and rounds at release 0.14.0

Each replica sends its clients' requests to the leader in *parcels* of up to 256 changes, and sends more only as those are admitted. So the excess waits at the replica that took it, in a queue where addresses take turns.

A round takes as many changes as the last one's pace would save in 1.5 s: at most 20,000, and at least 2,048, or 256 on starved replicas. It takes about 16 MiB, of which 4 are kept for changes of up to 64 KiB. Parcels wait up to 1 s for the next round.
A replica that is 500 ms behind in reading writes answers them with 429.

## Whose fault the unknown updates were

The question, written before the run: with ten cores for the cluster and the load on others, does any of 32,000 updates a second end unknown, and is 0.9 of the best rate saved?
The shared machine, at a load average of 150, gave 1,000 to 12,000 a second for one command. So the machine that was borrowed for [the hour](an-hour-at-the-peak.md) is kept for ten more minutes.

**They were the load's.** On the shared machine, with the load on other cores, 51,277 were unknown, and the run took 20 s. Every cause shown was the load's own deadline. It has 16,000 updates open at most, so it fell
10 s behind, and then [cut its updates off](bugs/load-cuts-its-own-updates-off.md). Once each had its whole timeout, none was unknown in five runs there, and 6 were in one where the load shared the cluster's cores.

These runs had 100,000 records in memory, five replicas, 3 mirrors and 40 witnesses on ten cores, and the load on the other 22. They are updates saved a second, in three rounds, in which the host withheld more and more time.
**In none was an update unknown or unsent.**

| Build | Offered | Saved | p99 of all outcomes, s | Largest replica, MiB |
|---|---|---|---|---|
| This one | 16,000 | 15,239, 15,397, 15,141 | 0.6 to 0.7 | 520 to 679 |
| | 20,000 | 16,778, 16,322, 14,711 | 0.6 to 1.0 | 559 to 569 |
| | 32,000 | 16,367, 15,759, 13,883 | 0.8 to 1.0 | 549 to 560 |
| | 32,000, from four processes | 15,269, 14,280, 13,720 | 0.9 to 1.0 | 589 to 695 |
| With 0.19.0's [headroom for any stacks](bugs/lead-connections-earn-a-witnesses-headroom.md) | 32,000 | 18,705, 19,184, 17,717 | 0.7 to 0.9 | 1,039 to 1,122 |
| With up to 128 MiB for any stacks, not kept | 32,000 | 16,925, 16,412, 12,831 | 0.7 to 1.0 | 577 to 644 |
| 0.17.0 with its own load, once, after the third round | 32,000 | 13,008 | 1.0 | 617 |
| This one, with the mirrors frozen for 2.5 s | 32,000, from four | 11,308, 11,811, 8,079 | 2.2 to 2.7 | 713 to 790 |
| The same, without [the hash for resent changes](bugs/resent-changes-each-read-a-tile.md) | 32,000, from four | 11,408, 10,380, 10,069 | 2.7 to 2.8 | 643 to 734 |

So twice the load keeps 0.98, 0.97 and 0.92 of its round's best rate. From four processes it keeps 0.91, 0.87 and 0.91.
With quiet cores the load does not fall behind, and 0.17.0 left none unknown either.

**A wrong guess.** On the shared machine, four loads and a stall left 45,000 to 78,000 unknown, with no election. The replicas were reading a tile for each resent change, and we took that for the cause. Without those reads it was no better.
The loads were starved: with a share of the processors each, as the nodes have, none was unknown. One load on part of a core left 18,955 unknown, and the log grew by as many as were saved or unknown.
A client that opens more updates than it can verify in its timeout will not learn their outcomes, and no replica can help that.
