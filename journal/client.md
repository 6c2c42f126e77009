# The public API and the client

## The proof is the whole answer, and a checkpoint is fetched once

A checkpoint with 40 cosignatures is several kilobytes, and takes dozens of signature checks. A state proof at 4
million records averaged 1,830 bytes. So a lookup's reply is 25 bytes that name a checkpoint, then the
proof, and the client fetches each checkpoint once. There is no claimed answer beside the proof that
could disagree with it. Receipts work the same way: the server sends an inclusion proof, and the client
joins it to the checkpoint that it already has.

Measured on an otherwise idle 32-core EPYC machine: one replica and its 43 cosigners pinned to 8 cores,
3,987,400 records, no writes, addresses drawn evenly from the large holders' blocks (unkind to caches),
the Go client on the other 24 cores, closed loop, every proof verified, three runs of 5 s.

| Lookups to a request | Callers | Lookups a second |
|---|---|---|
| 1 | 512 | 154,000; 172,000; 169,000 |
| 1,000 | 32 | 500,000; 516,000; 522,000 |

That meets 150,000 with little to spare, and misses the goal of 300,000. A profile (taken on a busy
machine) gave a third of the replica's time to system calls, a third to building the proof, and the
rest to HTTP and the scheduler. The bulk row is the ceiling that the proof alone sets. Not tried: HTTP
pipelining in the client. It would spread the system calls over several lookups, but real lookups come
from many clients that each have one to make, so the gain would mostly be the benchmark's.

## What "never goes back" means with many callers

A call returns nothing older than what the client had seen when the call began. The stricter reading,
nothing older than what any call has returned by the time this one returns, would make every lookup in
flight start again once a second. A head that arrives late is still proven consistent with the newest.

No lock is held while a replica is asked for a proof, or one slow replica would stop every caller. The
head file is instead replaced by compare and swap under `flock`: link the new head to the newest, lock,
and start again if another goroutine or process has moved it.

At first a client read that file only when it started or met a new head. The fault drill showed a client
going back from 1:727 to 1:665, when two had one directory open. The check and the package's promise were
narrowed to one `Client`, and then restored, because a script and a watcher under one account are one client
to their user. Each call now costs a `stat`, and takes the lock only if the file is another.
`BenchmarkLookup` on 8 cores of a busy shared machine gave 179,649 and 176,058 single lookups a second
before, and 172,490 and 144,481 after.

## A failed proof is not a fork

If any failed consistency proof counted as a fork, one lying replica could make clients accuse honest
witnesses. So the reply states the root at the old size and proves that. A bad proof is
a bad replica, and a good proof of an unexpected root is evidence that a stranger can check. A fork at
the very same size first shows as a bad state proof, so after one the client fetches that replica's head.

## Refused, or unknown

The HTTP library resends a request by itself when a pooled connection has died. A refusal of that hidden
second attempt would be reported although the first may have landed, so its retries are off. Only a
failed dial, or the server's own error reply from before it handed the change on, counts as "not sent".
The cost is that the first write after a replica restarts can turn a true refusal into "unknown".

A refusal is not proven, and cannot be: a hostile leader can refuse a change and log it later.

The logged entry must hold every signature that was sent. A change's ID does not cover its signatures,
so a hostile leader could log it with one missing, hand out a true receipt, and leave recovery to
quarantine it.

## Finding the registry after a recovery

The intruder's replicas may go on serving the last checkpoint of the closed epoch, at the addresses in
the trust file. All that gives it away is its age. So an answer more than 3 s old makes one call ask
every replica, the mirrors and eight witnesses for something newer, at most once a second. A signed
record is only a lead, since it may never have opened: the client moves on a fully cosigned checkpoint.

## A hung replica

With plain rotation a hung replica keeps its share of calls until the first of them times out. The
client now passes over one that has far more reads outstanding than another. With two replicas, one
hung, 200 of 400 calls were caught without this, and 17 with it.

## Limits that let one machine drive the peak

A rate limit low enough to protect others would stop one load machine, or one large mirror of the data,
from using an idle replica. So the rate is set above the replica's capacity for single lookups, and
what is rationed is what makes others wait: connections, memory, and turns on the cores and the disk.
Cores and disk have separate turns, because a document read can wait on a peer at the same address.
With one address keeping 1,024 requests for 122 kB pages in flight, a second address's lookups took
14 ms at the median and 730 ms at worst, and none failed. Under 1,024 callers' single lookups they took
13 ms and 157 ms. (8 threads, on a machine with a load average above 50.)

## Departures from the design

- A stamp's second number is the clock in microseconds, raised if need be. A counter would be shorter
  by about six bytes, but would not rise from one run of the command line to the next.
- A document request is dated by the newest checkpoint, not by either side's clock.
- `cadastre lookup` reports the holding's ends as `first` and `last`, and exits 0 on proven absence.

## Retries in an outage

A change that was refused with `retry` went to all five replicas on each of about 11 tours. The fault drill (seed 36,
`--rate 300`, four cores) turned 130 changes a second into 4,400 submissions, each with its signature checked, and
refusals and reads took seconds. Short pauses were meant for elections, but replicas wait those out themselves. There
are now three tours, and a leader that is refusing writes checks no signature. Stopping a tour at a majority would
save more, and would let three hostile replicas refuse a change that the others would take.

## A long sync

`record sync` sent one request of 2,000 changes at a time, and each waited for its round. It now keeps five on their way,
which is half of what a round takes, so other members are not refused. 45,000 rows went from 13.3, 12.3 and 12.6 s to 4.9, 4.0 and
3.2 s, on six shared cores with the whole cluster. `SubmitMany` was left as it is, because it promises order. Only the plan
knows which steps commute.

`--receipts` was the larger gap, and had not been timed: two fsyncs a file, one after another, made that sync take 58 s. With 32
writers and one fsync of the directory it took 15 s. For 5,000 rows: 7.9, 19.6 and 10.8 s, against 4.0, 4.2 and 4.0.

## The Go client's waits at release 0.9.0

| Event | What it does |
|---|---|
| A replica fails or lies | Asks the next, and avoids that one for 3 s. |
| A replica is slow | Asks the next after 2 s for a read, and 3 s for a write. A late read stays open, and the first proven answer counts. A write that runs out of time gets twice as long in the next round. Only `Options.Timeout` or the context ends a call whose requests are still open. |
| A replica falls silent | A short lookup or a draft moves on after four times that replica's usual time: at least 80 ms, or 300 ms before its first answer. After a burst of 32, such moves are limited to one for every ten answers. If no other replica answers, the first gets its full time. |
| A write is for a replica that has answered none for 1 s | First asks for its `/healthz`, and after a failure or each 300 ms of silence for another's too. The first to answer gets the write, so a frozen replica or a dead URL does not leave the change in doubt. After a refusal with `retry`, every replica is asked so again, and one that is silent for 1 s gets no write. |
| A replica has said that it is stalled | Enquires first, and sends the write only if a leader would take it. |
| An error whose `code` does not go with its HTTP status | Takes it for a proxy's, so the outcome of a write is unknown. |
| A replica refuses with `busy`, while 128 of the client's writes are open there | Gives that refusal to the next three requests that it would send there within 25 ms, unless they are in doubt. |
| A write has waited 200 ms | Compares that replica's status with another's, up to five times a second for all its writes together. If the other is silent for 150 ms, it asks one more. If the first is silent, knows no leader or is behind, and the other is well, it sends the same change there too. Silence is 150 to 300 ms, and then the other may also be in an election. A receipt from either ends the call. A refusal counts only when both requests have ended, and if one is lost the outcome is unknown. |
| The checkpoint is over 3 s old or dated in the future, or no replica answers | Asks every replica for a newer one, and the mirrors and eight witnesses for a later epoch, whose record names the new replicas. Concurrent calls wait for the same search, unless one ended within 3 s. It waits up to 2 s for slow nodes, and for the whole `Timeout` if no node has answered. If there is nothing newer, it returns the old answer with its age. |

After a refusal with `retry`, the Go client tries each replica twice more, within 2.5 s.
Past a limit at most replicas, it lets one call at a time wait and try again, for up to 2.5 s,
and fails the others at once.

## A lookup's processor time

512 callers on four cores asked the same five replicas of 0.7.0, with 200,000 records, in a closed loop. Three runs in turn, on a shared machine:

| Microseconds a lookup | 0.7.0 | d3e7ef06 | A lone URL is left after 300 ms too |
|---|---|---|---|
| Five URLs | 33.1, 32.8, 34.4 | 31.5, 30.0, 31.3 | The same code |
| One URL | 40.2, 39.7, 41.6 | 41.3, 42.5, 42.6 | 27.9, 27.6, 28.5 |

With nowhere else to go, each lookup had taken the path that keeps a late request open, with a goroutine and timers. The rest of the profile is flat: the proof takes half, and the sockets a quarter.

Before that change, `bench serve` was in turn with 0.7.0 at one replica on 8 cores, with a million records. The load's 22 cores were the limit in both: 247,000 to 300,000 a second against 272,000 to 313,000.
The replica took 16.6 to 18.4 µs a lookup there, against 14.8 to 16.0. That tenth more is not explained. With one client for both and 200,000 records, it took 7.6 to 8.2 against 7.4 to 7.7.

`time-reads.sh lookups` then showed that the gap in the rate was the client's, and had gone with that change. Each release ran under its own load, three times in turn. The 0.7.0 column is from the runs beside 72f8cfba.

| | 0.7.0 | 72f8cfba | With smaller packs and fuller bursts |
|---|---|---|---|
| Thousands a second on 8 cores | 280, 312, 309 | 456, 482, 450 | 479, 486, 464 |
| On 2 cores | 130, 130, 133 | 130, 129, 130 | 142, 146, 131, beside 131, 119, 147 |
| The replica's µs at 200,000 a second | 22.0, 22.0, 20.1 | 22.9, 22.2, 21.4 | 21.0, 21.2, 21.1 |

A few percent of the replica's time were real: choosing a step's checkpoint takes 5% of its profile, half of that to read the clock.

### Bursts

With five URLs the client had gained little. Writing to sockets took 11% of its profile, and `stat` of the shared memory 7%, which a promise needs. A call that finds a pipeline free starts a goroutine,
and Go runs that one next, before other callers can add theirs. The goroutine now yields first.

`go test ./client -run - -bench ClientCost -trust D/trust` has 512 callers on four cores ask the same five replicas of 0.7.0, with 200,000 records. Five runs in turn, on a machine with a load of about 90:

| | µs a lookup |
|---|---|
| 0.7.0 | 50.3, 58.3, 46.1, 45.2, 54.2 |
| Before | 44.4, 47.6, 41.3, 39.8, 45.3 |
| **Yield before each burst** (bd101f6f) | 38.0, 42.2, 38.7, 36.6, 38.7 |
| Also one string for all of a record's fields. Dropped, as within the noise. | 38.2, 48.6, 36.8, 34.8, 36.8 |
| Also three pipelines to a replica, not twelve. Dropped. | 42.5, 41.9, 40.8, 44.0, 41.2 |

The yield did not lengthen the tail. At 200,000 a second on a quiet machine, p99 was 21, 7 and 7 ms, against 23, 21 and 20 for 0.7.0.

## The Go client's reactions at release 0.14.0

| Event | What it does |
|---|---|
| A replica fails or lies | Asks the next, and avoids that one for 3 s. |
| A replica is slow | Asks the next after 2 s for a read, and 3 s for a write. The first proven answer counts, and a refusal waits for requests that are still open. Only `Options.Timeout` or the context ends a call whose requests are still open. |
| A replica falls silent | Asks another within about 300 ms. A write can go to three: a receipt from any ends the call, and a refusal counts only once all have answered. |
| A replica has answered no write for 1 s, or is [stalled](../docs/api.md#writes-in-an-outage) | Checks it before sending a write, so that a frozen replica does not leave the change in doubt. |

## How a sync shuts out late changes, at release 0.14.0

A change that an earlier command left unknown may still arrive. So a run from the same memory sends extra changes that alter nothing, and that make the leader refuse the late one. In a history they show as rewritten fields, the removal of a field `sync-marker`, or an empty record that is created and deleted.

A record is deleted only once the row that replaces it is saved, or if the two partly overlap, once temporary records with the row's fields cover their common numbers. An [overload](../docs/limits.md#availability) is waited out.

## What work is charged, at release 0.14.0

A change counts as 20 lookups and one more for each 256 bytes, a read of the log as 100, and a long
answer as one for each 2 KiB. Some work is charged once it is done: 16 for each holding or record past the 16th that the
leader read to judge a change, and 100 for each signature past the fourth on a change that was not saved. An address
gets 429 until its rate has paid for that, for 5 s at most.
