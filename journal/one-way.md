# Catching up over a narrow link: one way, and keep what came

## The problem

Testers of 0.17.0 found four parties that never caught up, or never finished, on a link that had room: [a replica](bugs/limits-far-replica-never-catches-up.md),
[a follower](bugs/limits-far-follower-never-serves-again.md), [the monitor](bugs/limits-monitor-cries-intrusion-at-a-backlog.md) and [a member with a document](bugs/limits-large-document-never-crosses-a-slow-link.md).
Each had a timer that was meant for a silent source. When it ran out the party asked another source too, or began again. So the slower the link was, the more copies it had to carry.

The aim: 300 ms away, on five times the load's rate, a party catches up after a minute's outage at the peak in twice the link's time. At 20 Mbit/s the link needs 15 s.

## The design

A reader cannot tell a full link from a slow source by watching one source. `fetch.OneWay` therefore makes a trial: it asks a second copy beside the first, and stops the second if that only takes its share.
The first is never stopped. A trial's result serves for 15 s, and each trial is with another copy. A copy that has sent more than the thing should take gets no credit for sending.
Copies that failed are asked again [until all have](bugs/nodes-transfer-never-ends-beside-silent-copies.md), so one that trickles is never the last hope.

Catch-ups and repairs of the log, single documents, the follower's feed and the monitor all go through it. The follower and the monitor prove each tile against the target's hashes, and keep it.

| Option | What came of it |
|---|---|
| Longer timers, or timers scaled by the round trip | Not built. Some link is always slower, and a liar gets all the time that is added. |
| `fetch.AtFairRate` alone, as planned | A source at 17 KB/s is fair, and the peak needs 500. It still ends a call, but it cannot choose between sources. |
| Hand the monitor's backlog to an audit | Not built. The audit leaves a backlog of its own length, which would go to another audit. |
| Judge a trial by each call's share of the last look | A reader of tiles has 16 connections and the feed has one, so a trial crowded out a feed that had nearly ended. A call is now judged by its average too. |
| Try again as soon as the rate falls | What a stopped call has in flight looks like a fall, so trials followed one another. Four looks now pass between them. |
| Read any gap of up to 65,536 entries from the feed | 32.7 s and 45 MB. With tiles past 8,192 entries, which are compressed, 29.1 s and 31 MB. |
| Keep a feed's reply that a later checkpoint has passed | From 29.1 s to 20.2. Nobody had suspected it: the seeded test showed it. |

The losing rows were a few lines each, were run once, and were not committed.

**The client** cannot stop a request that it has begun, and cannot see how far an upload has come. So it makes no trials. It leaves the link to a long reply or upload for half of the call, and keeps the other half for liars.
Asking all the rest at the half, as scans do, failed a download that needed 60% of the call. They are asked a second apart.

**Raft** sends a backlog by itself, so there the work was to remove copies of it. Each row adds to those above it, and is one run.

| Change | Outage | Caught up after | Pulled |
|---|---|---|---|
| 0.19.0 | 60 s | Not in 75 s | 186 MB |
| A repeated probe goes empty, and heartbeats give way | 60 s | 16.4 s | 29 MB |
| The same, with `OneWay` | 45 s | 31.9 s | 79 MB |
| A catch-up gives way to a new leader | 25 s | 24.8 and 21.8 s | 61 and 53 MB |
| No search for a lost round, and fewer samples | 25 s, and 45 s | 19.5 s, and 20.5 | 46 MB, and 50 |
| Appends that would be refused leave the outbox | 25 s, and 45 s | 10.9 s, and 19.1 | 25 MB, and 32 |
| The same at 8 Mbit/s | 20 s | Not in 75 s | 72 MB |
| A catch-up gives way while the leader's entries arrive | 20 s, at 8 Mbit/s | 36.2 s | 35 MB |

The second row looked like the whole cure. It was luck: after a minute the leader has compacted its log, and sends a snapshot. Shorter outages were the hard case.

## Figures

Real processes on one busy machine, behind a proxy that gave 20 Mbit/s and 300 ms, and held all bytes for 60 s of 2,000 changes a second. Caught up means within 3 s of the leader, and serving.
The old and the new ran in turn. The replica's new figures are of b2a6f877, and the others of 56edd645, or nearly.

| | 0.19.0 | Now |
|---|---|---|
| Replica | Not in 75 s, twice; once at 74 s, and fell behind again. 179 to 186 MB. | 25.2, 17.9 and 19.0 s. 32 to 39 MB. |
| Follower | Not in 75 s, three times | 20.7, 22.5 and 21.4 s. 24 MB. |
| Monitor | A false alarm, three times. 104 MB. | 20.1, 21.3 and 20.9 s. 21 MB. |
| Mirror, which the leader feeds as before | 27.0 and 27.2 s | 26.2, 27.5 and 27.2 s |
| The follower's lag before the outage | 1.4 to 2.2 s | 0.2 to 0.3 s |
| From killing the leader to a saved change, at 40 ms | Median 443 ms, and at most 853, in 108 | Median 434 ms in 164. One took 2,455 ms, and the next 608. |

That one did not come again in 140 more, and its cause is unknown. The machine's load was several times its cores.

Nothing on the wire has changed. A far replica of 0.19.0 under a new leader took 19.0 s, and a new follower of 0.17.0 took 21.7. Under a leader of 0.19.0 a new replica still does not settle.

## What it costs, and what is left

- **Near the load's rate the aim is missed.** At 8 Mbit/s a follower took 40 s after an outage of 15, and over 75 s after one of 30. At 5 Mbit/s the monitor took 53 s after 30. Each fetches and replays in turn, and the feed is not compressed.
- **Under 0.5 Mbit/s** a follower is [slower than it was](bugs/nodes-thin-link-is-shared-among-all-copies.md).
- **After a snapshot** Raft sends up to 30 s of entries that the replica also fetches as tiles.
- **An archive keeps whole chunks,** so an outage in mid-transfer can cost it two of them.
- **A source that sends true bytes at a third of the link's rate** is not left. Several that trickle alike cost 15 s each.
- **The monitor's `withheld` can come later.** If one mirror keeps sending junk while too few others say that they lack the entries, a turn lasts 34 s, or up to 5 minutes for a large round. The alarm takes two.
- **A replica that pads its reply** holds a member's read for half of the call, and no longer for 2 s. So does one that takes a document and never answers, though its status is well.
- **A hostile leader** that keeps sending entries keeps a replica from fetching them elsewhere, as it could before by sending old rounds slowly.
- The watch has its own race of this kind, with other figures. It should use `OneWay`.
