# Distant replicas, and a leader that limps

The last figures are in [figures](figures.md#distant-and-limping-replicas), and the rules in [consensus](../internal/node/replica/doc.go).

## Why writes did not resume

With 250 ms between replicas, 0.3.0 once saved nothing for 150 s after a power cut, and its lead changed every 5.7 s. The guess was that
a first round outlasts the 5 s after which a leader resigns. That is true, and it is one of four fixed waits that distance defeats.

| Fixed wait | What was seen | Now |
|---|---|---|
| Resign after 5 s | A first round needs about ten calls to each mirror, and the next leader starts again from nothing. The drill's leaders left after 5.6 s. | A turn grows with the round trip, and with the outage so far. |
| A lease of 500 ms, renewed on demand | Calls to cosigners first waited for a poll of the followers, or for two. With witnesses 125 ms away, a leader had 3 of 5 after 2 s. From 500 ms on, a lease would expire before it arrived. | It covers the answer's way, and is renewed ahead of time. |
| Elections and the check for a majority, in 300 to 600 ms | At 250 ms a new leader stepped down after 0.7 s. At 400 ms there were 55 terms in a minute, and no write. | The tick is a quarter of the round trip. |
| Surveys in 500 ms, and a handshake in 1 s | Read from the code: neither fits three round trips of 400 ms. | Surveys get four round trips more, and a handshake 30 s. |

At 250 ms, 0.3.0 is on the edge. It failed the drill's 15 s, and on separate machines it resumed in 9 s, in the one run made this time.
The four were fixed together, so the share of each was not measured.

Longer constants were not built: they would slow every failover among near replicas, and still fail further away. A measured round
trip also covers starved processors. With each replica stopped for 0.25 to 0.75 s and then run for 30 ms, 0.3.0 refused 129 of 300 updates, and the new code none.

## Handing over

A leader that resigns because it is slow hands the lead around for ever when all are slow. So it compares itself with a follower, and
needs a factor of four. Blind resignation remains for faults that neither measurement sees, and for followers on 0.3.0.

The lead leaves a slow disk in under a second, but the old leader answers the updates that it already holds up to 2.7 s late, since it must store a round before it
can prove one. Batching the Raft log's syncs and pausing between the archive's did not change that (2.8 s before the pause). The client now [asks another](#late-updates).

## Refusals while leaders change

With witnesses paused and connections between replicas reset, changes were refused after 2 to 3 s, or ended as unknown.
The guess was that each new leader waits its own 2 s for a quorum. The reasons in the drill's records showed three causes:

| Cause | Now |
|---|---|
| A leader elected less than 4 s after the last checkpoint took changes for 2 s. They fell into doubt when their connection broke. | Once the checkpoint is 2.5 s old, a change stays with its sender until the leader has had a quorum. |
| A replica that could not get through to a leader waited 2 s for one, which is the whole of the promised time. One run failed this way with no election. | It waits 750 ms once the checkpoint is 5 s old, and that limit also ends a question that hangs. |
| Four round trips were added to that wait, and under resets and load they came to a second or more. | They replace the 750 ms only if they are longer, and not at all once a leader has said that writes have stopped. |

A leader that starts closed whenever the checkpoint is 2.5 s old was not built. An idle checkpoint is up to 2 s old, so an ordinary
failover would refuse updates, and the other two causes would remain.

`cadastre-drill faults --seed 9 --witnesses 8 --rate 40 --duration 0s --only resets,resets-without-quorum`, on 8 cores of a machine
with load averages of 117 to 134. The runs of one batch ran side by side.

| Batch | Code | Violations of P4 in each run |
|---|---|---|
| 1 | Before | 16, 41, 20, 39 |
| 1 | The first two causes fixed (c93f0f4) | 0, 3, 0, 2 |
| 2 | Before | 0, 45, 44, 119 |
| 2 | All three (d536a28) | 0, 0, 0, 0 |
| 3 | All three | 0, 0, 0, 0 |

Two runs each of `leader-dies-each-step`, `restart-all` and `distant-restart`, before and after, had no violation. In the first two kinds no
change was refused for want of a quorum. Distant replicas resumed in 9.6 and 10.2 s before, and in 9.3 and 9.9 s after.

The 5 s count from when a replica got the checkpoint, because clocks are not trusted. An election can deliver one late, and
one that is 2 s late would use up the margin.

## Leaving a silent replica

A second request beside the first would need a goroutine or a timer for each lookup, so it was not built. The client shortens the first
attempt's deadline, which it sets anyway. The cost is that an abandoned answer is wasted, so moves are rationed.

## Late updates

An update at a frozen replica waited out its 3 s. It cannot move as a lookup does, for two reasons. A sound update takes 300 to 800 ms, and far longer in an
outage, so its silence says little. And an abandoned request is in doubt, so a change that the rules refuse would end as unknown. Two plainer ways were not built:

| Option | Why not |
|---|---|
| A shorter deadline, or a second request after a fixed time | Every slow round would double the writes, and the first would also make refusals unknown. |
| Ask for the replica's health before each write | It adds a round trip, and misses a replica that freezes or falls behind afterwards. |

So the client keeps the first request open, and sends a second only when the replicas' statuses show that another is doing better. One comparison serves all of a
client's writes at that replica. The slowest of 900 updates, on one machine, three runs of each in turn:

| Fault | Before | After (6d62240) |
|---|---|---|
| A frozen follower | 3.18, 3.26, 3.29 s | 0.81, 0.81, 0.81 s |
| A frozen leader | 3.51, 3.47, 3.52 s | 0.84, 0.84, 0.84 s |
| The leader's `fsync` takes 450 ms | 2.18, 2.20, 2.21 s | 1.38, 1.24, 1.38 s |

A change that the rules refuse cannot be settled while a frozen replica holds it. That replica passes it on when it wakes, and by then the rules may allow it.
Voiding that copy would take a record that outlives leaders and that older replicas heed, and was not built. So the client avoids giving it a copy: it does ask for the health
of a replica first, but only of one that it has not heard from for 1 s. A busy client pays nothing, and an idle one a round trip. If the replica freezes within that second,
or is the leader and is forwarded the change, the outcome is still unknown.

## The round trips of a start

A trace of a leader's calls after a distant restart showed no single long wait, but about 26 round trips in a row. Nine runs of `distant-restart` for each cell, in turn:

| Change | Before: median, range | After |
|---|---|---|
| A new leader assumes that a mirror is at the saved checkpoint, and searches its log only if that is refused (d744f9e) | 6.6 s, 6.5 to 7.8 | 5.2 s, 5.2 to 6.2 |
| The Raft streams open during the survey (9339263), on a busier host | 5.7 s, 5.2 to 6.7 | 5.0 s, 4.9 to 6.1 |

The second saves one round trip, which shows in the quickest runs and is within the noise of the rest. The drill's calls to cosigners pay for no handshake, and real ones do.

## Lost rounds

Three kinds of witness could sign a lost round after the next leader had started: stock, restarted and unreached ones. The unreached are outside the
new leader's quorum, so they cannot take it away. The simulation in `internal/replica/lead` plays 20,000 histories of 8 witnesses and 3 mirrors:

| Rules | Splits |
|---|---|
| All | 0 |
| A restart forgets the term, as in 0.3.0 | 5,413 |
| Stock witnesses are asked at once, as in 0.3.0 | 299 |
| The new leader seals before its first quorum | 4,942 |

Its cosigners are a model, and restart far more often than real ones. Showing every witness a round only after the mirrors would
need no terms, but adds a round trip to every write. Holding back only the stock ones costs nothing unless the quorum needs them.

## Starved processors

Two drills each timed out once on an overloaded machine. We ran them with the whole cluster on one core, beside 2 to 24 spinning processes.
Writes mostly went on, at 3 to 12 s a round. But calls to witnesses and mirrors overran their fixed 5 s, and each retry had the same 5 s.
That limit now grows with the replicas' own round trips, which include their waits for a processor. Doubling it at each retry was the other
option, and was not built: after a partition, a call would hang for as long as the limit had grown.

That left cosigners that are slow while the replicas are quick. In tests, a mirror or witnesses that took 5.2 s for each reply never cosigned. So a late call now stays
open with a doubling limit, and is made again beside itself with the usual one (`internal/outlast`). That costs a slow cosigner a second request every 5 s.

Run starved again, new clusters changed their leader every 7 s and saved nothing. A turn grew with the time since the last checkpoint, which was taken as 0 before the first.
With a mirror that takes 7 s for an upload, eight leaders in a row failed. Turns now count from the replica's start until then, and the third leader succeeds.

The round trip itself was measured on a connection that is dropped after 3 s of silence. A longer one therefore read as 0, and every wait shrank to its least when it was needed most.
After such a drop, calls now use a connection that gets 30 s, and the silence that ends a Raft stream grows with the round trip. With the cluster on one core of a busy machine,
beside 12 or 16 spinning processes, leaders were then elected sooner in two single comparisons, but no drill passed. The lease stays bounded at 3.5 s, and one poll there took 13 s.

We did not show that any of this caused the two timeouts. On so little of a core the drills also fail by their own limits, such as 15 s to resume writes.

## Raw sockets

The raw calls in `server/socket_linux.go` were thought to save 2 to 5%, and a new deadline did not reach a call under way. So ffcbf92 replaced them
with `net.Conn`. Then one replica served 25,000 unpipelined lookups a second for 4 s, beside its load on a 4-core virtual machine, in turn:

| Core time in seconds | Raw calls | `net.Conn` |
|---|---|---|
| Five pairs | 4.04, 4.07, 3.87, 4.14, 4.15 | 4.70, 4.83, 4.89, 4.93, 4.74 |
| Three pairs, with deadlines mended | 3.77, 4.30, 4.35 | 5.25, 5.15, 5.05 |

That is 19 to 24% more with `net.Conn`. Eight pairs far past saturation, on one core, differed by 5% with more noise than that, so the gain may lie mostly below the peak.
The raw calls came back in 3601483, and a deadline now reaches a waiting call.

## The waits at release 0.9.0

Each replica pings the others four times a second. The *round trip* below is the time that a majority takes to answer,
waits for a processor included. Waits grow with it, so distance and starved processors slow writes and do not stop them.
A connection that is silent for 3 s counts as dead, and the next gets 30 s until pings are quick again.
Writes need a majority to answer the leader within 3.5 s at least now and then, which is the longest that its lease lasts.

| Wait | Near replicas | Far or starved ones |
|---|---|---|
| Between heartbeats | 50 ms | Half a round trip |
| Silence before an election | 300 ms, or 25 ms after the leader's connection closes. It is 175 ms where rounds take 450 to 900 ms, if no heartbeat was missed in the last 10 s. Followers stand in turn, 50 ms apart. | 3 round trips |
| Silent cosigners, before new writes are refused | 2 s | Twice the second longest of the last eight slow rounds, until a new round takes under 400 ms; or two rounds by the last answers of a quorum that still answers |
| No majority stores a command, before new writes are refused | 2 s | 4 round trips more, or twice the quicker of the last two, or ten slow syncs up to 35 s |
| A witness or mirror answers a call, before it is made again beside the first | 5 s | 4 round trips more |
| No leader answers, before a change is refused | 2 s | 4 round trips more |
| The same, or the leader says "not yet", once the last checkpoint is 5 s old | 750 ms | 4 round trips, unless a leader has said that writes have stopped |
| No quorum, before the leader lets any other try | 5 s, or 8 if it has had one and no cosigner fails | 24 round trips more, or twice the last round |
| A replica asks what the witnesses or the mirrors hold | 2 s, or 500 ms | Twice as long as the last try took, up to 20 s |

Heartbeats wait behind a large entry on the same connection. So while its bytes arrive, a follower counts them as heartbeats, and tells the leader that it is alive.
After 500 ms, and again whenever the wait has doubled, it samples its links to the other followers for 500 ms. If it and those that are
eight times as quick as the leader make a majority, it stops counting, and they elect another.

A new leader's first round is its slowest, because it must connect to each mirror, and search the log of any that is not at the saved checkpoint.
If leaders took equal turns, a first round longer than a turn would never finish. So until its first quorum, and unless
cosigners answer with errors, a leader keeps the lead for as long as the outage had already lasted, up to 2 minutes. Before a replica's first checkpoint, that counts from its start.

A leader hands over sooner when it has measured that a particular follower would do better:

| Sign | Test |
|---|---|
| Two writes in a row to the Raft log, or of small rounds to the archive, take over 200 ms, or one takes 800 ms, with its sync and any wait behind a compaction. | It asks the followers about their latest writes, and picks one that is four times as quick. |
| A round has waited 400 ms for cosigners, and twice as long as usual. | It pings the cosigners, and if that takes 150 ms, has the followers do so too. They try another connection after 200 ms, in case an idle one has died. One that reaches a quorum takes over, unless the leader does within four times that time plus 300 ms. |

A leader also hands over when one command has taken 2 s to apply, or a snapshot to make. A replica does not stand for election while a write to its Raft log is open.

In an outage leaders take turns, and a change sent to one as it left would be unknown. So after 2.5 s without a checkpoint,
a replica first asks the leader, in one call for all its requests, whether it takes changes at all, and sends nothing if it does not. A new leader
says "not yet" until its first quorum. The change then waits at the replica that took it, whose time limit no election resets.

A forwarded request names the term that it is for, and counts the requests of its sender that have gone unanswered.
A leader ignores a request whose count is below the highest that it has heard from that sender. So a request that
was held up in the network cannot land long after its sender gave up on it.

The leader asks the cosigners so:

- A witness gets the escrowed note whether or not its vote has come. Each call has proofs from every size at which the witness may be, and the last saved round's escrowed note if it may lack that.
- Mirrors get the entries at once, so that a lost round has a copy.
- A stock witness is asked once, in step 3, and its cosignature counts as a vote too. If the others are short of votes after 300 ms, it is asked then.
- A reply may have 32 KiB, and redirects are not followed. A connection or a handshake gets 30 s. Followers keep connections open, in case they come to lead.
- A call with no answer after 5 s, or longer among far or starved replicas, is made again as often. The first stays open meanwhile, with a limit that doubles from 20 s.
- If a step lacks its quorum after 50 ms, calls about earlier rounds are dropped and made again for this one. A witness whose last call was dropped so has 500 ms, and one that has just named its size is left to finish.

## Handing over at release 0.14.0

A leader hands over if its disk is slow and a follower's is four times as quick, or if a follower reaches a quorum of cosigners and it does not. One that is told to stop hands over at once if rounds are slow. One that lacks the log key hands over to a follower that has it, or else waits for an upkeep's record. After 5 s without a quorum it lets any other try.
A new leader's first round is its slowest, so it may keep the lead for as long as the outage has lasted, up to 2 minutes.
