# The witness: history, relearning and slow peers

Figures are from a 32-core AMD EPYC that was shared, with a load average of 20 to 60.

## History

The aim was 8 MiB after six years, with at least one checkpoint an hour. Six years are 52,596 hours,
which leaves 159 bytes each if nothing denser is kept. A signed note is over 400. Our cosignature can
be made again from its time, so a slot needs 120 bytes, and 1.7 MiB is left for denser recent tiers.
Slots of 128 bytes, aligned to sectors, would make 8.27 MiB. bbolt was not tried: fixed rings need no
deletion, compaction or index.

Tiers go by the clock. Thinning by count would let the log key flush the past with a flood.

`go test ./internal/witness -run Years -years 6 -v` puts all 189 million checkpoints through the real
files in 300 s. It skips signatures and fsync, as the signatures alone would take hours.

| Year | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| MiB | 2.73 | 3.74 | 4.74 | 5.74 | 6.75 | 7.75 |

The heap stays at 1.0 MiB, and 65,929 checkpoints remain. The widest gaps are 1 s within an hour, a
minute within 2 days, 10 minutes within 60 days, and an hour beyond. `BenchmarkLocate`, now `BenchmarkSnapshot`, builds the
thinned history with real signatures, and finds one checkpoint in 4 calls of 32, in 86 ms on loopback.

A search reads every slot and sorts. Binary search would be faster, but would have to cope with damaged
slots and rings that turn meanwhile. The first version grew a list of 24-byte entries for each search,
and the process's private memory went from 6.9 to 11.2 MiB. It now keeps one list of 16-byte entries,
and reaches 8.3 MiB.

## Memory

The process misses the goal of 16 MiB resident. Each figure is a witness of 40 on a six-year disk, in MiB:
after 3,600 cosignatures, then after 20 searches of the whole history. Three runs differ by under 1 MiB.

| Program | Resident | Of which private |
|---|---|---|
| `cadastre` at 67fed57 | 24.9, 27.0 | 6.9, 9.0 |
| **With two patterns and a template no longer compiled at the start** | 23.7, 26.3 | 6.0, 8.7 |
| That with `GOGC=10` in place of 40 (one run) | 23.4, 25.2 | 6.0, 7.6 |
| That with one processor in place of two (one run) | 22.8, 25.8 | 5.7, 8.5 |
| A trial program of 15 lines that holds only the witness | 13.4, 15.3 | 4.5, 6.4 |

The other 17.6 MiB are clean pages of the program file, shared by every process that runs it. So no setting
reaches the goal, and a third program would. That was not added: the design has two, and it would save only
2 MiB of private memory. Unmapping the pages after the start was not tried, since it would lower the figure
and free nothing.

## Relearning

"Extends both its own disk and the newest checkpoint that 10 hold" takes two proofs, and tlog-witness
carries one.

| Option | Why not |
|---|---|
| Jump to the floor | The witness may have cosigned something that the floor does not extend. |
| Fetch a proof from a mirror | A witness would depend on mirrors, and on parsing tiles. |
| A new call with two proofs | Stock clients, and our own mirror client, would need it. |
| **Take one proof, answer 409, take the other** | Chosen. It costs two more calls, once after a start. |

Replies arrive at different moments, so under load the newest checkpoints alone need not agree. Each
lists its last 8.

The survey cannot wait for more than a quorum, or 12 offline and 3 withholding would block every start.
Stock witnesses cannot answer, so the rule is "at most 15 of ours are silent", not "25 answered". The
overlap with a fence's 25 is 10 either way.

A fence is answered from the disk, without waiting for the survey. The floor would be a wrong answer if
the witness had signed another branch, and an old disk already counts among the liars.

## Starting a thousand at once

Restarting 1,000 on one 8-core Zen 5 took 145 s. The rule needs 5n²/8 calls, here 625,000, and one costs
0.5 to 0.8 ms of CPU for both ends when 1,000 processes share the caches. Signatures are about a tenth
of that. The rest of the time was waste, of three kinds:

- The survey rescanned and copied the whole set several times for each call, which is cubic in all.
- Witnesses that had not started yet were asked again and again.
- Under load every call looked hung, so more were opened, until they timed out and were made again.

These are first starts of 1,000 on six shared Zen 5 cores, one run each. The last column is the witnesses' CPU.

| Survey | Seconds | Connections | Refused | CPU seconds |
|---|---|---|---|---|
| 67fed57 | 229 | 1,213,000 | 499,000 | 1,331 |
| Fixed work for each call; a failure holds its place for up to 2 s | 129 | 1,403,000 | 725,000 | 723 |
| A failure parks its place until another call is answered | 124 | 1,240,000 | 531,000 | 685 |
| The drill holds the processes until the last is started | stopped at 65 s, with 26 ready | 1,023,000 | 36,000 | |
| **Patience up to 10 s and calls up to 30 s, at that size** | 106 | 773,000 | 43,000 | 555 |

The first guess was that pacing would end the refusals. Most came from the drill, whose loop was starved by
the nodes that it had already started. Mending that made things worse: with 48,000 calls open the queue was
5 s long, which was also the timeout. So part of the last row's gain is the drill's, not the witness's.

It is still quadratic. The way out would be a relay, which gathers many starters' nonces into a Merkle tree, asks
each witness once about the root, and hands all the answers round. It was not built. One lying relay would choose
which 625 answers a starter sees, and so could lower its floor; and an unsigned call would set off a thousand others.
What it would save is under a second of CPU on each witness's own machine.

A replica's survey is not paced, as there are only five replicas. At 48 calls at a time, 625 distant witnesses
could not answer within its 2 s.

## Opening an epoch among a thousand

Of a recovery's 19.8 s on that machine, most was the witnesses verifying the record: 303 kB, with 625 answers. Each
did so twice, once outside its lock and once inside, and checked the log's signature on the same tree for every
answer. `BenchmarkOpenEpoch` went from 136 to 63 ms; under other load, from 190-236 to 82-165 ms. What is left is
mostly one signature for each answer. A batch would shorten that, but would put the batch code under every verifier.

A witness that slept through the recovery was offered the record by every peer that it asked, and fetched it from
each. It now drops the other fetches when one has delivered.

## On a thousand machines

On one 32-core machine, with relays for the delays, 300 witnesses off and 75 signing badly, three runs had an update p99 of
860 to 872 ms, and a restart of all took 25 to 27 s. On 1,000 machines (7c2a2fd, one run) the p99 was 1,188 ms. Exactly a quorum
was left, so every round waited for the slowest of 625, and there each packet drew its own delay.

We feared that the quadratic restart would not finish over real links. Writes went on after 14.7 s, although 375
witnesses also had an epoch to learn of. The tail is long, though. Ten were still asking after 60 s, and all ten were
on machines whose tunnels were reported as failing. Those reports named 25 machines after the first start and 67 after the restart, and
had nearly cleared in between. So the surveys' own calls are the likely cause. The witnesses' logs were not collected, and we cannot
say whether the pacer, which adds calls while they hang, made it worse.

## Slow witnesses

Each witness has one call open at a time. The first collector let that call run out. That is fine while
the same witnesses are slow, but when the slow set moves, last second's 12 and this second's 12 are both
lost. `BenchmarkSlowWitnesses` has round trips of 20 to 250 ms and 12 witnesses at 4 s. Times are the
median and worst of 12 rounds.

| Calls about earlier rounds are dropped | Same 12 slow | Another 12 each round |
|---|---|---|
| never (commit 3f988f0) | 0.23, 0.29 s | 3.19, 3.23 s |
| after 200 ms without a quorum | 0.23, 0.29 s | 0.39, 0.41 s |
| **after 50 ms without a quorum** | 0.23, 0.28 s | 0.25, 0.27 s |
| at once | 0.24, 0.25 s | 0.23, 0.25 s |

Dropping at once also breaks connections where a quorum is a few milliseconds away, for no gain. The price
of dropping at all: a witness slower than the round's interval shows as not signing until it is needed.

## Idle uploads

A bundle over 128 KiB held one of two turns while it was read, so two idle connections kept a large record out.
A shorter deadline or more turns only changes how many connections that takes, and spooling to disk moves the problem there.
Bodies are now charged for the bytes that have come. When room runs out, the host that holds the most loses its oldest upload.

## The survey at release 0.14.0

A witness cannot tell whether its disk is old, so it treats every start as if it were. It answers
`status`, `fence` and `epochs` at once, but cosigns only after a survey:

1. It asks every witness that is not stock for its status, and keeps asking those that fail.
2. A reply that claims a newer epoch or a fence counts only once the trustees' signed statement has
   been fetched and stored. So a false claim holds nobody back.
3. The survey is complete when no more witnesses are silent than a quorum can spare: 15 of 40. The
   witness counts itself. If a new epoch turns up, its witnesses are the ones that count.
4. The **floor** is the largest checkpoint that more witnesses list than may lie: 10 of 40. There is
   none if they do not agree on any. What a witness cosigned under another record for that epoch does not count.
5. The first checkpoint that it then cosigns must extend both its own last one and the floor. Until then its votes must extend the floor too.
6. The floor may be a [lost round](../internal/node/replica/doc.go). So while it refuses checkpoints, it surveys again, after 5 s and then at up to
   a minute. A checkpoint at least as large that a quorum lists becomes the floor.

Each witness needs its own fresh answers, so a start of 1,000 at once takes at least 625,000 calls.

Step 5 takes two consistency proofs. `advance` asks for both at once. With `add-checkpoint`, the witness checks the proof from its own
size, and answers 409 with the floor's size. The sender then sends the same checkpoint with a proof from that size.

A mirror makes the same survey of the witnesses when it starts.

## The slots of the rings

The next slot to write follows the one with the highest checkpoint number. The cosignature is not stored, since signing
again with the stored time gives the same bytes.

## Small things at release 0.14.0

After a 412, a leader that still has its majority goes on with the next higher term. An `advance` call waits for one `fsync` at most, that of the standing. A recovery or an upkeep asks each witness to probe its disk before the fence.
