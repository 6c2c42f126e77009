# The first leader of new replicas

## The problem

After a recovery, replicas passed `/healthz` about 2 s before they had a leader, the first update was sometimes refused, and once a late replica seemed to depose the leader.

We started five replicas with empty Raft logs, at set moments, and read their logs. With all five, a leader came 0.1 to 0.2 s after the first one served.
With one missing it took 1.1 to 1.2 s, and 1.3 to 2.2 s on one core of a busy machine. A change is refused once its replica has been 2 s without a leader, as P4 asks, so a slow start explains a refusal.
We did not see a refusal ourselves. We did see a leap after an election in 1 of 14 such starts, and a leader deposed in 1 of 4 runs of `taskset -c 7 cadastre-drill bench recover --replicas delivered`.

There were three causes, all in [the survey](consensus.md#a-starts-survey-at-release-0140) that each start makes.

1. **A survey acted on old reports.** It asked the peers, then the witnesses, and then made the term leap. On a starved machine the witnesses take 300 ms and more, in which the others elect a leader.
   The leap deposed it, and its followers took 300 to 500 ms to elect another. A peer that hung made every report 500 ms older still.
2. **A new replica waited 1 s for a lease that it could not have given.** That wait is for a former self, but one that has held the peers' port while it awaited its seed has waited already.
3. **Turns to stand counted absent replicas,** and a replica that was up was tried again only after 50 ms, or 100 for a stream.

## What changed

| Change | Gain |
|---|---|
| Each peer is asked at its own pace, also while the witnesses are. A conclusive set ends the survey at once. | A late replica follows the leader. |
| No leap for 5 s while any peer has a leader. | The same, where one report is lost. Not timed by itself. |
| Of four that could leap, the last waits 500 ms for the other three. A leap is reported before it is stored. | With only the first two rows, 1 of 5 starts still lost its leader, to a leap 10 ms behind the third. A fourth replica leapt in 7 of 14 starts without the wait, and in 1 of 14 with it. |
| With `--await-seed`, the lease's wait counts from when the port was taken. Replicas still get 150 ms to meet. | 850 ms by the sum, whenever a new replica is missing or slow. See below. |
| Turns go by rank among those that answered, and a replica stands again when a refusal teaches it a higher term. A peer's first call ends the pause before calling it. | With replicas 3 to 5 alone, from the last survey's end to the leader: 180 to 280 ms before, and 10 to 40 after, in four starts each. |

None of these lets a survey end on less than before: the reports and the witnesses' word are the same, and no report is from before the start. Older replicas do not say that they have a leader or are about to leap, and get only the first row.

These are recoveries of 30,000 changes with delivered seeds, three for each build, in turn. The one core was shared with other work, so take only the order from that row.

| In seconds | Before | After |
|---|---|---|
| One new replica is frozen, on 8 cores: from the first that serves to the leader | 1.28, 1.14, 1.11 | 0.16, 0.25, 0.19 |
| Writes are stopped | 4.7, 4.6, 4.5 | 3.5, 3.5, 3.5 |
| None is frozen, on one core: writes are stopped | 7.6, 8.8, 8.7 | 5.7, 7.6, 6.8 |

**Not built:** taking over a peer's leap in place of making one's own. It would close the last window, of about one poll, in which two leaps cross. But a replica cannot tell from a term whether that leap came after its former self's last vote.

**A wrong guess:** that a late replica's candidacy deposes the leader. Followers ignore it, as pre-votes intend. It is the late replica's *reply* to a heartbeat that does it, by its term.

## What health means

| Option | Verdict |
|---|---|
| `/healthz` fails without a leader | Load balancers would drop every replica in an outage, and reads must go on (P4). |
| It fails only until the first leader | The same, for replicas that restart in an outage. |
| A new path for writes | `/healthz?writes` exists, and clients already ask it. |
| **That says `stalled` until the replica has known a leader** | Chosen. It said `ok` for 2.5 s after a start, since loading a checkpoint counted as getting one. |

It does not say `stalled` in an ordinary election, since a client would then spend a round trip on an enquiry, and a site's loss has none to spare.
