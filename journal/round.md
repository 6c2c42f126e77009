# The leader's side of the round, and its pace

## The problem

[Votes and the escrow](vote-escrow-cosign.md) add two trips to a round. With the 25th witness W = 250 ms away and mirrors M = 100 ms away, a round takes
D = 2W + M = 600 ms where it took 250. An update waits for the round before its own, and a leader that dies wastes at most one trip, so the slowest takes
2D + W + E, for an election of E. With the library's E of up to 600 ms that is 2.05 s before any disk, and the promise is 2 s. With near cosigners the
trouble was the opposite: of an update's 307 ms, 250 were the wait for the next round.

## How the leader asks

The decisions are `cosign/tally`, with scenario files. These differ from the first draft, and each has a test with real witnesses in `cosign/escrow_test.go` or `stock_test.go`.

| Choice | What goes wrong otherwise | Test |
|---|---|---|
| Every round needs votes under the leader's term, even a refresh | Witnesses cosign an escrowed note for anyone. A new leader would get its quorum, seal a rival of a lost round, and split the votes. | `TestNewLeadersFirstPassNeedsVotesAndSoFindsALostRound`, `...ShutsOutTheOldLeadersLateRequests` |
| Votes are asked for again after a restart | The escrowed note was only in the leader's memory | `TestRoundIsSavedAfterAPowerCutInItsLastStep` |
| The saved note is cut down to an escrowed one, and goes with the next vote | Witnesses that missed a round could not cosign it, and one that voted for a lost round would stay out | `TestSavedNoteBringsUpWitnessesThatMissedItsRound`, `TestWitnessThatVotedForALostRoundCosignsAtOnceAndVotesPastIt`, `TestWitnessesAreSentOnlyTheMirrorsLinesOfASavedNote` |
| A refresh needs the mirrors again | Dead mirrors go unnoticed, and live ones serve an ageing checkpoint | `TestRefreshNeedsTheMirrorsAgain` |
| Stock witnesses go first after 300 ms without a quorum of votes | They and the mirrors wait for each other | `TestStockWitnessVotesWhenTheOthersAreTooFew` |
| A witness has two lanes of calls | A new leader learns the escrowed note from a near witness, and a far one's vote would hold it back for a trip | `TestEscrowedNoteDoesNotWaitForTheWitnessesOwnVote` |
| A push ends after 1 s without votes, and is made again | The status would call healthy mirrors hanging whenever witnesses are down | `TestMirrorsThatWaitForVotesAreNotBlamed` |
| Lost rounds are sought among the votes, and what is saved among the cosignatures | A round that only votes show would never be taken back | `TestLostRoundThatOnlyVotesShowIsTakenBackFromTheMirror` in `replica` |

Rounds did not overlap, until [0.10.0](failover.md#rounds-that-overlap). That would take one D off the slowest update, but a replica that starts infers what is saved from "a round is sealed only once the last is saved",
and admission needs the witnesses' time. Stock witnesses that were needed once are not sent first from then on: under load they would stay exposed to lost rounds for good. So where they are needed, each round pays the 300 ms.

## A round that has votes and no copy

Two replicas are down, a third has lost its disk, and their round reached witnesses and no mirror. The outside check saw writes wait for one of the two.

**Part of that wait was needless.** A starting replica took any vote beyond its log for a round that might be saved, and took part in no election. One vote among the
quorum that it heard was enough, and with no leader only a recovery could end the wait. But a saved round shows among a quorum's cosignatures, so the survey now passes
over trees that only votes show. That adds no new case, since the same votes could always arrive just after the survey. `TestOneVoteForALostRoundStopsNoWrite` timed out before. In the outside check, with 6 votes of 16 and no copy, writes now resumed after 5.4 s.

**The rest is the price of the vote.** With 16 of 40 votes bound, no rival gets 25. A witness may drop its vote only for an escrowed note that is at least as large:
it cannot tell that no mirror will cosign the round. Two mirrors could promise that, but then two lying mirrors could have two branches saved, which today they cannot.
An upkeep ends the wait with no ruling, because a fence's answers are cosignatures (`TestLostRoundWithAQuorumOfVotesWaitsForItsHolderOrAnUpkeep`).

## Under 2 s

The slowest update, at 200 a second, with W = 250 and M = 100 through relays. Each row adds one change. The machine was shared, with a load average of 20 to 100 on 32 cores, so
a round took 620 to 700 ms, and the runs show causes and not final figures. "Site" freezes a second replica and a mirror with the leader. The last two rows have 15 bad witnesses.

| Build | No fault | Killed | Frozen | Site |
|---|---|---|---|---|
| The three steps alone (7c2c754d) | 1.43 s | 2.41 | 2.42 | |
| Elections in turn (fd4289bb), and warm connections (0ab2ef41) | | 2.15 | 2.36 | |
| Changes that waited share the first round (4e9c3588) | | 1.51, 1.54, 1.53 | 1.82, 1.75, 1.86 | |
| A write is late after 250 ms, not 500 (cd947851) | 1.36, 1.36 | 1.56, 1.53, 1.66 | 1.77, 1.70, 2.13 | 2.74 |
| A quicker search for a stand-in (19eb8427) | 1.39 | 1.55, 1.62, 1.63 | 2.02, 1.81, 1.71 | 1.93, 2.06, 2.20 |

- **The guess that the election and the trips were the trouble was wrong.** A trace of each round's milestones showed a round of one change after every election. Changes wait for a new leader's first quorum,
  which gives it the witnesses' time. The first of them to be admitted woke the sealer, and the rest waited for that round too. 0.7.0 has the same race, at 250 ms a time. Waiting for them gains a whole D.
- **Warm connections** gain the 260 ms in the column of kills, where the election did not change. A follower kept one connection to each witness, and none of those that feed the mirrors.
- **Elections in turn** make E 300 ms, or 350 if the next in turn is down too. The library draws 300 to 600, and the least of four draws is about 360. So this gains 60 ms on average, and removes the tail and the ties.
  The least silence that starts an election is what it was. A lower one would gain as much again, but a leader that is starved for 200 ms is common on a busy machine, and it was not tried.
- **The client was the longest path.** A write that lies in a frozen leader's draft has already waited up to D. It must reach the new leader before its first round is sealed, E + W = 550 ms after the freeze, or it pays a third D.
  The client slept 250 ms, asked one other replica, and only then gave its own 300 ms. If the other was frozen too, that took a second more. It now asks both at once, and a third after 150 ms.
  The change to 250 ms by itself was not seen to gain: by arithmetic it is needed for writes that are sent just after the freeze.

On an idle machine, in turn with 0.7.0, the slowest of 36 runs with a fault took 1.86 s ([figures](../docs/figures.md#serving)). The sum 2D + W + E gives 1.85 for rounds of 625 ms,
so nothing is left to gain but from E or from overlapping rounds. The margin is 140 ms, which a machine as starved as the one above uses up. With no fault the slowest is 1.3 s, where 0.7.0 has 0.55.

## The pace

The peak is 150,000 lookups and 2,000 updates a second on 4 million records, with 12 of 40 witnesses killed, for 12 s. Each build ran three times, in turn, on an idle machine with 32 cores.

| Between rounds | Updates' p50, ms | Updates' p99 | Lookups' p50 | Lookups' p99 | Cores of 28 witnesses |
|---|---|---|---|---|---|
| 500 ms: 0.7.0 | 305, 313, 301 | 557, 840, 553 | 1.1, 1.0, 0.9 | 49, 37, 42 | 0.11 |
| 200 | 155, 152, 151 | 449, 827, 602 | 5.2, 1.2, 1.4 | 348, 38, 403 | 0.5 |
| 100 | 94, 88, 89 | 159, 145, 146 | 42, 1.7, 1.3 | 383, 80, 51 | 0.9 |
| 50 | 64, 63, 62 | 99, 104, 95 | 4.1, 8.0, 2.8 | 127, 132, 62 | 1.6 |

The high p99 at 200 ms is not of the pace: those runs, and the second of 0.7.0, came every 72,000 entries. See [below](#the-stall-at-a-chunks-end). On a shared machine with 8,000 records, the new round gave 289 / 549 ms at 500, 154 / 274 at 200, 96 / 177 at 100, 66 / 116 at 50 and 55 / 117 at 10.
So the two further steps cost near cosigners next to nothing, and an update takes about 38 ms and half the interval.

**75 ms was chosen**, as the longest that gives a p50 under 80 ms. It costs:

| Who | 13 rounds a second, against 2 |
|---|---|
| A busy client | It checks each checkpoint (1.9 ms with 40 witnesses) and syncs it. See [below](#lookups-at-that-pace). A client that asks seldom pays nothing more. |
| An HTTP cache | An answer is current for a shorter time. Not measured. |
| A witness | About 4% of a core, and 27 syncs a second. A slower disk only lengthens the round. Its history keeps at most one checkpoint a second, so its size is unchanged. |
| The log | At the peak, a seal for every 150 changes, not every 1,000: 0.6% more entries. At a few changes a second, nearly every change has its own seal, where one in two had. |
| A check of seals | The upper levels of the trie are hashed once a seal. For even traffic on 4 million records that is about 17 hashes a change where it was 14, by arithmetic. A trial on the busy machine was all noise. |

Epochs of the old kind keep 500 ms. A witness of 0.7.0 keeps its last 3,600 checkpoints and reports its last 8, however quickly they came, so dates and floors would suffer.

## Lookups at that pace

At 75 ms, three runs of the peak gave updates 77 to 84 ms at p50, but lookups 3.6, 618 and 6.1 against 1.0 in 0.7.0, and 138 to 913 at p99 against 31 to 236.

**The first guess was the wait for each checkpoint.** Every lookup that meets a new one waits for its fetch, check, proof and sync. A trace on 4 overloaded cores put the medians at 5, 5, 0.3 and 10 ms.
So while a checkpoint arrives, the client now asks to `stay` at the one that it has stored, and replicas keep their last state for that (828093ec). P2 holds as before, since no call is shown a checkpoint
before it is on disk. The price is that such a lookup can be one checkpoint behind its replica, as it always could be behind the leader. Syncing later was not tried: a power cut would break P2.

**That showed no gain.** The waiting client ran second on the same cluster, so it had warmer replicas, and the rows do not compare fairly. But neither staying nor a memory without a disk brings back 0.7.0's p50.

| Three runs in turn, in ms | Lookups' p50 | Lookups' p99 |
|---|---|---|
| 0.7.0, 20 s after a restart | 1.2, 1.3, 1.2 | 124, 129, 88 |
| Staying, 20 s after a restart | 57, 7.4, 2.1 | 236, 311, 231 |
| Waiting, the next 10 s | 171, 2.9, 1.7 | 614, 135, 146 |
| Waiting, with the memory in RAM, 10 s more | 3.0, 2.5, 2.3 | 108, 77, 108 |

**The likelier cause is that the machine is full.** The peak takes about 24 of its 32 cores, and quick rounds add over one for the witnesses alone. With so little to spare, any stall drains for seconds, and the times follow
what the host withholds. In a profile of the client, the work for checkpoints was not among the costs above 3%. Proofs took 33%, the pipeline 21%, and the two contexts with timers of each lookup 11%.
Those timers now start only when something waits on them (54d5c5fc). The next runs had a busier host, on which 0.7.0 fell behind too:

| Three runs in turn, 20 s after a restart | Lookups' p50 | Lookups' p99 | Updates' p50 | Updates' p99 | The load's cores |
|---|---|---|---|---|---|
| 0.7.0 | 105, 354, 32 | 377, 582, 241 | 328, 342, 328 | 578, 1,188, 774 | 13.2, 13.0, 13.0 |
| Both changes, at 75 ms | 3.8, 25, 5.5 | 373, 696, 475 | 96, 110, 97 | 161, 260, 239 | 11.1, 10.6, 11.1 |
| Both, at 200 ms | 3.8, 2.9, 1.6 | 406, 211, 249 | 175, 172, 167 | 315, 291, 297 | 11.5, 11.5, 12.0 |

So at 75 ms the p50 is better than 0.7.0's on such a host, and the p99 is still worse in two runs of three. At 200 ms the p99 is about 0.7.0's, for 70 ms more on each update.
The first three or four seconds of a run set most of these p99s, in both releases. To settle it, the load needs a machine of its own.

**Chosen: 200 ms, and no staying.** 200 ms keeps updates within 200 ms at p50 and 400 at p99, which 75 ms beats only at the lookups' cost. It also makes 5 seals a second and not 13, and every audit must check each.
Staying (828093ec) showed no gain, so it was reverted. The row for 200 ms still had it. The failovers were timed at 75 ms, with rounds that take far longer than either pace.

**Measured again once a busy client took fewer heads**, on a quiet host, three runs of 8 s in turn. The load's one client also writes, so it still meets every checkpoint. The pace stayed at 200 ms.

| Between rounds | Updates' p50 | Updates' p99 | Lookups' p50 | Lookups' p99 |
|---|---|---|---|---|
| 200 ms | 145, 147, 148 | 255, 259, 261 | 0.85, 0.82, 0.82 | 18, 12, 10 |
| 75 ms | 80, 80, 84 | 130, 130, 141 | 0.98, 1.12, 1.18 | 60, 18, 18 |

Overlapping rounds do not change this choice. A cached answer lasts one round, and at 200 ms the [cache's hits](caching.md) are only just 60%.

## The stall at a chunk's end

Some runs had updates of 600 to 1,200 ms, in both releases. A trace put the slow rounds just after a multiple of 65,536 entries. There every replica and mirror adds the chunk to its last segment,
by copying that whole file, here 270 MB of imported data, and syncing it once. On one machine eight do so to one disk, and every round's small syncs wait behind them.
At the peak that is every 33 s, so it sets the p99.

The copy is now synced every 4 MB, unless several chunks are added at once. A first trial on a busy machine was all noise. In turn, for 33 s so that each run crosses one chunk's end:

| The copy is synced | Updates' p50, ms | p99 | The slowest |
|---|---|---|---|
| Once | 114, 98, 95 | 618, 578, 537 | 877, 803, 815 |
| Every 4 MB (bc2df9e6) | 104, 97, 100 | 199, 188, 206 | 303, 276, 289 |

That host withheld 10 to 20% of the cores, so both builds carried only 120,000 to 142,000 of the lookups, seconds late. The real cure is not to copy the segment.

## The steps at release 0.14.0

The votes are asked for once four of five replicas have the round, or else a mirror has. So a lost disk leaves a copy [in reach](../internal/node/replica/doc.go). They go without one only if a quorum of mirrors keeps a lost round.

If steps 1 and 2 take longer than both 200 ms and two Raft commits, rounds *overlap*: the next round is sealed once the last is escrowed. At most two are open.
The later round never waits for the earlier, since its note saves both.

An epoch of the [old kind](../docs/concepts.md#epochs) has one step: witnesses and mirrors all
cosign at once, every 500 ms. [Witnesses](../internal/node/witness/doc.go) has the cosigners' side of both.

If the leader dies before a majority has the round, its changes pass to the next. Later, that one takes the steps that are left. A replica with no leader puts the last note together from the cosigners.

A new leader's first round, and each [refresh](../docs/witness.md) of a saved checkpoint, needs all three quorums afresh.

The leader asks every cosigner, reads at most 32 KiB of each reply, and goes on at a verified quorum.
A witness that says "fenced" is believed only if it shows the trustees' order.
