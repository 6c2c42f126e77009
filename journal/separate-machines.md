# The board's incident on separate machines

## The question

Does the board's incident hold with real disks, links and losses of power?

One machine cannot say. There, every party shares one page cache, so a killed program loses nothing that it forgot to sync. Its links are relays that pace bytes, with no TCP windows, and witnesses, mirrors and replicas reach each other at once. The published run kept three parties' files in memory. No recovery has run under load on separate machines.

## The plan

The history is a tenth of the board's: 60 million changes and 400,000 records. The least that separates the parties is 19 machines in three regions:

| Machines | Cores each |
|---|---|
| The members, who record all that they send and get. This one also generates the history. | 8 |
| The operator | 4 |
| 3 trustees, at 100, 50 and 15 Mbit/s | 2 |
| 3 mirrors | 2 |
| 3 replicas of the robbed epoch, and 5 new ones | 2 |
| 3 that share the 40 witnesses | 2 |

One run has no faults. In the next, a mirror, a trustee, the operator and a new replica lose power at their worst moments, and a region is cut off. Each run is graded against what was planted, and the members' record is checked against the promises. The scripts are tried first on one machine, at a hundredth of that size.

## The answer

It holds. Four of five runs ended with no wrong verdict, a certificate that `verify --log` recomputed, and no violation in 778,000 recorded operations. The other stopped at its audit, safely. Two bugs showed, both after a short outage of all mirrors, and neither lost data. No loss of power undid anything that had been synced or signed.

## The method

`cadastre-drill pack --sittings 2` made the disks. Each run began from fresh copies, with an upkeep for the new trustee, after which 12 witnesses were killed. The recorder then sent about 200 updates and 60 reads a second, and the parties ran `attend`, `audit`, `audit --ruling` and `recover --wait --deliver`. Mirrors and replicas used TLS.

Regions A, B and C were 80 (A to B), 160 (A to C) and 220 ms apart, and the trustees' own lines added 30, 50 and 100. Each had a trustee, a mirror and an old replica. They had 13, 12 and 3 of the living witnesses, so C can be spared, with no margin, and B cannot. The members and the operator, at 1 Gbit/s, were in A.

To hit a moment, a script froze the program at a line of its log. The machine then lost its power, and all that was not synced.

The machines were virtual. Their packets held up to 60,000 bytes and none was lost, and their traffic took some of their cores. An `fsync` took under a millisecond, but in runs 4 and 5 the mirrors', replicas' and operator's disks were held to 3,000 operations and 125 MiB a second. No mirror lied. The 19 machines were held for 63 core-hours.

## First, on one machine

At 600,000 changes, with no load, each party but the old replicas had an ext4 of its own. Forty runs cut the power of one group, or of all, at one of 16 lines of `recover`. All ended with the right verdicts, writes, and five whole archives. In 12, `recover --wait` had to be run again, since it exits when a quorum or a waiting replica is away at the wrong moment.

Two earlier runs hung through my own mistake: the trustees' keys had kept their ledgers from the run before, and rightly refused a second record.

## The runs

| Run | Programs | To the first update | Writes stopped by the fence | Updates before it: p50; p99 |
|---|---|---|---|---|
| 1 | 607dc9ee | 382 s | 20.9 s | 0.95; 1.54 s |
| 2 | 607dc9ee | 467 s | 99.1 s | 1.62; 2.58 s |
| 3 | ea71b545 | 448 s | 24.6 s | 0.98; 1.47 s |
| 4 | 5f532e12, with the change of 8da93805 | Refused | | |
| 5 | aa928517, with the change of 8da3d09f | 419 s | 16.0 s | 0.97; 1.58 s |

The latencies are those of the longest stretch with its quorums. The recorder was not asked to demand 2 s.

**Run 1** had no faults. The slow trustee's link was full throughout, and it pulled 589 MB. One machine gives 6.2 minutes, with writes stopped for 9.0 s. Here the stop was 5.4 s to draft the record, 8.0 for the slow trustee to check and sign, 2.3 to open the epoch, 2.4 until a leader, and 2.8 until the first receipt.

**Run 2** cut the power of:

- a mirror under load, again as it took the fence, and again as it took the record;
- the operator at 81% of its audit, 0.1 s after it sent the fence, and 0.1 s after it began to open the epoch;
- the slow trustee in mid-download, and another just as it had signed the record;
- a new replica as it first served, another in its first seconds of writes, and then all five, which stopped writes for 5.0 s.

Region C was cut off for 41 s, with the old leader in it, and no gap between saved writes reached 2 s.

**Run 3** cut the power of all mirrors and witnesses for 7 s, of the slow trustee in its replay, of the operator and all new replicas as the seed was being delivered, and of the new leader. Region B was cut off for 42 s, just as the fence was signed. Nothing was saved meanwhile, reads went on, and `recover` went on by itself. This run showed that [an outage ended a trustee's fetching ahead](bugs/outage-ends-fetching-ahead.md).

**Run 4** repeated that outage of 7 s with the fix, which held. But [the operator's audit was refused](bugs/outage-refuses-an-audit.md): run 3's had ridden it out by luck. The run was abandoned, and its record was not judged.

**Run 5** had both fixes, and an outage of 12 s. The audit went over the log again by itself, which cost 128 s. The quick trustee was ready 8 s after the proposal, against 36 in run 3. All five new replicas had the whole archive within 6.5 minutes. Earlier runs were ended before the last of them had.

## What is left

- **An operator with no room for the log pays for a crash after the fence.** Its 8 GiB kept the newest 2.7 GB. Restarted, it downloaded the other 4.0 GB to see that the sources still held them: 38 of run 2's 99 s. Another 24 s passed before I had restarted it. The runbook asks for room for the log.
- **A first audit that is interrupted replays from entry 0.** In run 2 it had reached 50 million.
- **The leader is not chosen by its distance.** In run 2 the old epoch's was in region C, far from the members and most witnesses, and updates' p99 passed 2 s. Single updates passed it in every run.
- **`recover` is silent while it waits for a region:** 43 s in run 3, between the trustees' signatures and the fence.

## Again, for 0.20.0

**The question.** Run 2's eleven cuts stopped writes for 99 s, and the target is 60. How long is that stop now, if each program returns as promptly as its service would? And do the mirrors' dense caches survive a loss of power?

One machine cannot say, since the stop is made of round trips, of a real link's speed, and of what a disk forgets. The same 19 machines are the least that separate the parties. The scripts were written anew, and tried first on one machine, at 600,000 changes and with kills for the cuts.

**The answer: 34.9 s,** in one run, on e1dc7e39. That is within the target, and misses the goal of 30. No verdict of 5,470 was wrong, `verify --log` recomputed the certificate, and all five new replicas had the whole archive 6.5 minutes after the first update. After its three cuts, the mirror's cache had the same 142 files as the others', none damaged. The machines were held for 17 core-hours.

| Run | Programs | To the first update | Writes stopped by the fence | Updates before it: p50; p99 |
|---|---|---|---|---|
| 2 | 607dc9ee | 467 s | 99.1 s | 1.62; 2.58 s |
| 6 | e1dc7e39 | 342 s | 34.9 s | 0.99; 2.17 s |

The cuts were run 2's, and so was region C's loss for 41 s with the old leader in it, in which no gap between saved writes reached 0.9 s. The cut of all five new replicas stopped writes for another 4.2 s. The slow trustee's link took in 479 MB.

**Not all of the gain is the product's.** Each program was restarted 2 s after its cut, as by the units in `deploy/`, or 3 s for two of the mirror's. In run 2 the operator's alone took 24 s. The 38 s of its second download are gone, though its disk still had room for only 2.7 GB.

Other differences: 0.19.0 generated and packed the history. The mirrors' and old replicas' finished segments were links to another disk, so that the caches had room. Those took 100 to 130 s on 2 cores, before the clock. The mirror that lost power was region A's, and the audit was cut at 85% of its download. Disks were not capped, no packet was lost, and no mirror lied.

| Where the stop went | Seconds |
|---|---|
| The operator is cut after sending the fence, and restarts | 2.2 |
| It asks all cosigners for a newer epoch, while the mirror is away | 6.1 |
| It fences again, and drafts the record | 6.1 |
| The trustees check and sign, and one is cut | 7.9 |
| The epoch opens, through the cuts of the operator and the mirror | 5.5 |
| The seed is delivered | 2.7 |
| Until a leader, with one replica cut | 2.1 |
| Until the first receipt | 2.4 |

**What stands between that and 30 s** is the second row. The operator was cut before it had saved an answer, so it did not know that the fence was its own. After another's fence it waits for every cosigner, for up to 20 s. By the times in the logs it waited for the mirror, whose frozen program had taken the call. That was not confirmed by a run without it.

**The first audit began again from entry 0,** since it was cut after 86 s, before it had first saved its progress. That cost nothing, as the slow trustee was ready 72 s after the others.

**The record had 10 violations in 221,996 operations, and they were the checker's.** New replicas had rightly refused changes that were signed before the recovery. The checker took an epoch for ended only once a client had been shown its head. That head's last round was never acknowledged, and the refusals came up to 41 ms before the first answer. Such a refusal now also counts as explained once a quorum of witnesses has been seen in the recovery's epoch. The same record then has no violation, and all 71 of its doctored copies are caught.

**On one machine** there were three tries. The first hung, since my script froze a trustee at the wrong line. The second had no violation in 21,811 operations, and the third had 230 in 45,386. Both stopped writes for 9 s, and had no wrong verdict. All 230 were of time, in a minute in which the shared machine was short of memory. The replicas and the operator's audit stalled alike, for up to 15 s, while the recorder was at most 0.5 s late. The programs ask for huge pages and the recorder does not, and the kernel had counted 161,000 stalls for compaction. So that may be the cause, which was not shown.
