# A copy before the votes, and a head start for the next leader

## The problems

1. A round could get its votes before any mirror had it. If every replica then came back on an old disk, [writes stopped](bugs/all-old-disks-in-mid-round-stop-writes.md) until an upkeep.
2. With the 25th witness W = 250 ms away and the second mirror M = 100, updates [passed 2 s](bugs/history-site-loss-passes-two-seconds.md) when the leader's site was lost.

The obvious cure for the first adds a trip, and so makes the second worse.

## Copies or pledges

With **copies**, no vote is asked for until a quorum of mirrors has stored the round. With **pledges**, a mirror signs that all it cosigns from now on contains some rival, which it has stored.
Enough pledges stand in for that rival's votes, and its escrowed note releases the witnesses, who need no change. Pledges were built in the simulation only (41c75436, reverted), on the real gates,
with a stolen log key, the tolerated liars among witnesses and mirrors, and old disks. Most schedules have 4 to 11 witnesses.

| | Copies | Pledges of 2 mirrors | Of all 3 |
|---|---|---|---|
| Schedules in which escrowed notes fork | 0 of 3,000 | **70 of 1,012** | 0 of 1,012 |
| A voted round is lost, and all mirrors help | An honest mirror has it, in every schedule | 224 of 224 resume | 224 of 224 |
| The lying mirror does not help | The same | 161 of 161 | **0 of 161** |
| Trips in a round | 2W + 2M | 2W + M | 2W + M |
| New on disk | Nothing | The pledge | The pledge |

Two pledges are unsafe: the liar escrows the lost round with one honest mirror, and pledges with the other. Three are safe and free, but need every mirror up, honest and upgraded. The rival must also be
as long as the lost round to release anyone, so a leader with no quorum would have to pad the log with up to 20,000 seals. **Copies were kept.** One mirror's word is not enough, which the simulation finds at seed 0.

Copies leave a hole of their own. A mirror now often holds a round with no votes, and it used to keep that until a rival had votes, so the first round after a loss would go without a copy.
A leader that has had its quorum now names the rival in `/rewind`. A stolen log key can do so too, but only to entries that the mirror has not cosigned. An escrowed note has an honest signer, who keeps its entries,
so no head needs them. The simulation's adversary now always names its rival, and 20,000 further schedules and 150 with 40 witnesses broke no promise.

## The floor

An update just misses a seal, waits P for the next, and takes D. The leader is lost as the last replies arrive, and that trip is made again from time S after the loss. So the slowest takes P + D + S + W.
An update that dies in the leader's draft pays the same in another order, since a new leader admits nothing until one trip has brought the holds and the witnesses' time, and has saved one of two open rounds.
At most two are open, because a replica that starts infers what is saved from that. So P is at least D / 2.

| In ms, with replicas 20 ms apart | D | P | S | Sum |
|---|---|---|---|---|
| 0.15.0, with four replicas left. A dead draft also waits M for the inherited round's escrow. | 650 | 375 | 250 + 100 | 1,625 |
| 0.15.0, with three left, where the votes waited for a copy already | 770 | 375 | 250 + 220 | 1,865 |
| Copies, and nothing else | 770 | 495 | 250 + 220 | 1,985 |
| The next round is sealed at the votes, and not at the escrow | 770 | 395 | 250 + 120 | 1,785 |
| Followers ask the mirrors during the election | 770 | 395 | 250 | 1,665 |
| The entries go beside their checkpoint, not 20 ms after it | 750 | 375 | 250 | 1,625 |
| Followers ask the witnesses after one missed heartbeat | 750 | 375 | 90 | 1,465 |
| The first seal waits for resent changes | | | | 1,600 for those |

These are sums. Traces gave D = 780 to 805 and P = 390 to 415, since signatures take 10 ms a step. They gave 230 to 280 for the election: 130 of silence, 25 for the turn, and three trips among replicas.
Connections were warm already, and the client finds a frozen replica within 350 ms, or a cut-off one 200 ms after the election. No election timer changed, so elections are no more frequent.

## The head start

A witness gives again, to anyone, a vote that it has cast, with its last cosignature. So the two followers that are next in turn ask for those, and for the holds, after 100 ms of silence. They do so only where rounds are slow,
and for a steady leader at most once in 10 s. All followers read from the mirrors what is cosigned and stored. None of that needs a lease, and a false alarm costs only the calls.

Such votes shut no earlier term out, and an edit of the holds may be confirmed after the question. Both matter only if Raft has lost something, so the answers count only if no replica has started since a round was last saved.

What went wrong first:

- **The tip is not always at the mirrors.** Lost within 75 ms of a round's votes, a leader leaves that round unescrowed and the next unstored. Asking only for the tip took 2.0 s. The new leader now takes the earlier round first.
- **Waiting for the early replies, in place of asking again,** cost 110 ms whenever the votes had not been cast. Both calls go now, which takes five warm connections to each witness where there were three.
- **The leader became too quick.** It sealed at 430 ms, before the changes of the dead draft had been resent, and those took 2.15 s. A client that compares replicas twice as often would mend that, but not those already
  deployed, and it doubles their status calls. So the first seal waits until 225 ms after the election.

Not built: three open rounds. By the sums that gains 70 to 135 ms, and it changes what old replicas infer at a start. With the wait for resent changes, 1.5 s needs that or a quicker client.

## What was measured

[The recorder](figures.md#the-loss-of-a-site-at-85fdc045) lost the leader's site 36 times for each build, in turn, nine in each of four ways, on 32 cores. The host withheld 4 to 12% of them, and 30% in the first run of 0.15.0.

| The slowest saved edit of a loss, in seconds | 0.15.0 | 85fdc045 |
|---|---|---|
| Median | 1.66 | 1.54 |
| The five worst | 1.91, 1.97, 1.99, 2.10, 2.35 | 1.82, 1.82, 1.88, 1.90, 1.98 |
| In the run with the least withheld | 1.25 to 1.91 | 1.30 to 1.74 |

So the gain is small, because the copy uses most of what the head start wins. Earlier builds, on a machine with a load average of 50 to 85, reached 1.92 to 2.15 s. Edits that are not saved still pass 2 s in both releases:
a refusal waits for the cut-off replica's answer, and an edit that a later one overtook waits 5 s for a frozen one. With no fault, the slowest update among distant cosigners is now P + D = 1.2 s, where it was 1.05.

Among near cosigners the copy took 17 ms of each round, on a busy machine. The last round's note, with its two syncs, now goes after the entries. At the peak, the quietest runs then gave a p50 and p99 of
150 and 257 ms for 0.15.0, and 158 and 285 for 85fdc045. To pay for that, rounds start every 180 ms and not 200, which makes a ninth more seals and shortens a cached answer's life by a tenth.
On 8 busy cores, with 2,000 updates a second and no lookups, 0.15.0 then gave 254 / 428, 224 / 358 and 226 / 778 ms, and 7352e00d in turn gave 231 / 346, 222 / 358 and 218 / 322.

The peak itself was not timed again at 180 ms.

For old disks, the mirrors of a drill's cluster were frozen under load, all five replicas were killed and put back a few seconds, and the mirrors woken. An update was saved 1.4, 1.7 and 1.5 s after the start. 0.15.0 saved none.
