# Distant replicas, and a leader that limps

Current figures are in [figures](../docs/figures.md#distant-and-limping-replicas), and the rules in [consensus](../docs/consensus.md#who-leads).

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

The lead leaves a slow disk in under a second, but updates that the old leader already holds still take up to 2.7 s, since it must store a round before it
can prove one. Batching the Raft log's syncs and pausing between the archive's did not change that (2.8 s before the pause).

## Leaving a silent replica

A second request beside the first would need a goroutine or a timer for each lookup, so it was not built. The client shortens the first
attempt's deadline, which it sets anyway. The cost is that an abandoned answer is wasted, so moves are rationed. Writes do not
move early, because an abandoned write is in doubt.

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

## Raw sockets

The raw calls in `server/socket_linux.go` were thought to save 2 to 5%, and a new deadline did not reach a call under way. So ffcbf92 replaced them
with `net.Conn`. Then one replica served 25,000 unpipelined lookups a second for 4 s, beside its load on a 4-core virtual machine, in turn:

| Core time in seconds | Raw calls | `net.Conn` |
|---|---|---|
| Five pairs | 4.04, 4.07, 3.87, 4.14, 4.15 | 4.70, 4.83, 4.89, 4.93, 4.74 |
| Three pairs, with deadlines mended | 3.77, 4.30, 4.35 | 5.25, 5.15, 5.05 |

That is 19 to 24% more with `net.Conn`. Eight pairs far past saturation, on one core, differed by 5% with more noise than that, so the gain may lie mostly below the peak.
The raw calls came back in 3601483, and a deadline now reaches a waiting call.
