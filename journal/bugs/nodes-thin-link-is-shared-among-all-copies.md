# On a thin link that drops packets, the monitor raises a false alarm, and a follower does not catch up

**Found by** a model tester before release 0.20.0, as `tnodes-monitor-alarm-on-a-lossy-link` and `tnodes-follower-thrashes-a-thin-link`. The alarm was what [an earlier fix](limits-monitor-cries-intrusion-at-a-backlog.md) had left. [That design](../one-way.md) caused the follower's trouble.

**How it showed.** The party is behind the kernel's token bucket, and a proxy adds 300 ms. Earlier runs had only a proxy, which drops nothing. About 3,700 changes are saved while its link is held. Each figure is one run.

| Mbit/s | 0.19.0 | Before this fix | Now |
|---|---|---|---|
| Monitor, 0.5, with a short queue | | An alarm, twice | 11 and 18 s |
| Monitor, 0.35 | | An alarm | 19 and 21 s |
| Monitor, 0.25 | An alarm | An alarm, three times | 60 and 19 s |
| Follower, 0.5, with 40 witnesses | 18 s | Not in 100 s | 36 and 68 s |
| Follower, 0.35 | | Not in 100 s | 68 and 73 s |
| Follower, 0.25 | 28 s | Not in 100 s, twice | Not in 75 s, twice |

**Cause.** There were three.

- A mirror's tiles come in chunked replies, and a read of one waits for the whole chunk. So a mirror that was sending seemed silent until a tile had ended, and all the others were asked beside it.
- Calls that shared the link each fell short of the fair rate. So none was left the link, and none was stopped.
- The other requests starved one for 15 s, whose timeout ended a read that was nearly whole. The monitor then counted that mirror as lacking the entries.

**Fix.** Chunked replies are read a kilobyte at a time. The calls need the fair rate only together. A request that times out is made once more, if other tiles have come.
A limit that doubles from turn to turn was tried in place of the last, and was not kept.

**Still open.** Each stall of the link starts another trial, and a follower's trial opens 16 connections to each upstream. Judging the link by the first call's average would spare those, but a feed that bursts and then trickles could hold a follower for 15 s. Undoing the design would bring back the stop at 20 Mbit/s.

**Test.** `TestAChunkIsShownToTheWatcherAsItArrives`, `TestATransferCrossesALinkOnceThatOnlyOneCopyCanFillFairly`, `TestARequestThatTheOthersStarveIsMadeOnceMore`, `TestKnownIssueEachStallOfAThinLinkStartsAnotherTrial`.
