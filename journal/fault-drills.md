# What the fault drills found

The drill and the checker are described in [docs/promises.md](../docs/promises.md). Unless said
otherwise, the runs were on one shared 32-core machine, at load averages of about 20 to 80.

## Decisions

**Judge by the final log, not by a search for a linearization.** Every answer names its checkpoint
and every receipt its index, so the order is given, and the check is one replay. Porcupine would
have searched for what the record already says. The promises also allow a stale read, which a
register model does not.

**An arena.** To replay any registry, the checker would need all the rules, the import and every
ruling: a second product. A load that adds its own numbers to the pool needs four operations and
a map from number to holder. The price is that contacts and rulings are not drilled under faults.

**Taps.** The client library asks another replica when a reply is bad, so a record of its results
alone would pass a registry with four broken replicas. The taps found the fourth bug below.

**A cut delivers late.** The proxies hold bytes back instead of dropping them, as TCP does. A deposed
leader's calls then reach the witnesses after its successor's.

**Steps of a round, from outside.** A call to a witness with a larger size than any before marks the
start of cosigning, and a quota for each role says how far the round gets. Inside Raft's TLS only the
size of a message shows, so those three steps are approximate.

**Failing disks.** `prlimit` on the running node needs no privilege and leaves no mount behind if the
drill is killed, which a small tmpfs would. It gives `EFBIG` and not `ENOSPC`. `strace` gives the
`EIO`, though the pages are not dropped as a real failure might drop them.

## Bugs

| Found by | What happened | Fix |
|---|---|---|
| `torn-write`, seed 5 | A witness whose `format` file was damaged exited, and waited for a person. | It repairs the file (a5cf138). |
| Restarted clients, seeds 2, 3 and 4 | Of two live clients on one memory directory, the second answered from before a checkpoint that the first had returned. | The client looks at its file on each call. |
| `most-disks-lost`, seeds 4, 6 and 8 | With every replica's disk empty or old, the registry stuck for good one round below an acknowledged checkpoint, though all three mirrors held it. After upkeep it stuck in an old epoch. | A stalled leader takes back rounds and upkeep from peers and mirrors (bd08723). |
| `long-quorum-loss`, seeds 30, 31 and 33 | When the leader handed over, 5 s into an outage, new changes ended "unknown" and not "refused". | b1cda6e. |
| `recovery`, seeds 8, 31 and 32 | A change that was logged, and undone by a recovery while its client still waited, was reported as refused, even when part of it had been kept. | It is saved, and its receipt says "set aside" (0e18eda). |
| `lost-round`, seed 30, at d8ad776 | Witnesses signed a held-up round just after the others had gone on without it. Its last two holders dropped it on rejoining, 1.3 and 1.5 s before the new leader gave up looking for it. Writes stopped for the two minutes that were left. | Replicas keep what they drop, and mirrors go second (08bb330). Before that, a restart of every node did not help; `recover` refused, and completed with the ruling that it suggested. The same seed had passed at b1cda6e, since timing decides. |
| Reading 6c3fc50 | One forged 412 could talk a leader into the highest term for an honest cosigner. The next leader's bid was then malformed, until that cosigner restarted. | Bids stop at the limit (b805927). |
| `long-mirror-loss` and `resets-without-quorum`, seed 36 at `--rate 300` | In an outage the client sent each refused change to five replicas about eleven times over, up to 4,500 submissions a second. On four shared cores refusals took up to 4.8 s, and reads 1.4 s. | The client pauses longer, and the leader refuses before it checks signatures (1e4b7fd). |

None of them gave a wrong holder or destroyed a saved change.

The drill had a bug of its own, which showed as 16 violations of P5 with seed 33. The intruder tried to
steal four numbers of which two had just been sold. The forgery was dropped from the log, but its half
stayed in the state, and answers then differed from the replay.

The largest clean run was two in a row on one cluster (seeds 12 and 15, `--rate 500`, 8 witnesses, 15
kinds of fault), before b1cda6e and 0e18eda: 536,737 operations, 277 faults, 12 recoveries and 96,163 entries.

At 08bb330, seeds 30 to 34 dealt `lost-round` 45 times and writes always resumed. Seed 30 still failed, with the checks
unchanged: 19 of P4, when a follower lost the leader just after a handover in an outage and said "unknown", and 1 of P2,
when all 40 witnesses refused a new leader's round and it took back the lost one. 6c3fc50 fixed both.

The runs on nine machines found nothing. Filling a disk bit late and unevenly: of five replicas filled
for 8 s, three met `ENOSPC`, the first after about 2 s. Filling the cosigners' for 6 s did not stop writes.

## Wrong guesses

Twice the checker was loosened on the belief that the product was right, and twice that was undone.

- The client that went back looked like the drill's own mistake, since its "restart" let two clients
  overlap. The check was changed to judge each life apart. But the package promised the order and a
  shared directory in one comment, so the client was fixed and the first check restored.
- A resent change that a recovery had undone was excused for being "refused". The excuse hid half of
  the last bug above. The checker now demands the receipt, and "set aside" exactly where its own
  replay undoes the change.

One rule is narrower for one fault. Every checkpoint that a leader sends to a cosigner must last, but
in `lost-round`, where three of five replicas fail at once, only one that a witness signed must.

## A second look at the drill's own changes

**The narrower rule** is right: no promise covers a round that was never cosigned or acknowledged, and
the replicas that go on cannot know of it. But it was wider than its reason. It excused whatever that
leader asked for until the cluster had healed. It now excuses only the checkpoints first asked for
before the leader wakes (d8ad776).

The same reading found that the checker skipped any checkpoint larger than the final log, so a longer
branch went unjudged. Those seen before the load's last changes now count, and seed 30's six P2
violations are of that kind. Its three of Progress needed neither change.

**The intruder's fix** is right, and changed no check. The wrong answers that seed 33 listed fell between
the intrusion and the recovery, and came from a state that the intruder had sealed. The fix now has a
test, which fails without it. A state altered with no entry behind it is staged on purpose in
`TestTheMonitorRaisesTheAlarm`.

## Checking terms and void requests

6c3fc50 changed two tests, so each was tried against a planted bug.

| Test | Planted | Result |
|---|---|---|
| `TestRoundThatItsLastHolderDroppedIsTakenBack`, which now strips terms | No dropped rounds kept; or mirrors not asked second | It fails on each, so it is as strict as it was. |
| `TestChangeInDoubtIsRefusedOnlyByALeaderThatKnows`, which now lets the same leader refuse | A follower never counts a lost request | It passed, as did the new test of void requests. `TestFollowerThatGivesUpOnARequestVoidsItWithTheNext` was added, and fails. |

No fault broke a connection and then delivered its bytes, so the drill could not have seen that bug either.
`resets-without-quorum` does, and gave 6,227 violations of Outcomes in 35 s with the bug planted.

Comparing the manual's promises with the checker found four more gaps.

| Promise | Gap | Now |
|---|---|---|
| A refused submission is never applied | A later resend that was told "saved" excused it. | The entry must not have been seen before that resend began. |
| Every node repairs itself | A quorum hid a witness that was shut out. | Each honest witness must reach the last checkpoint. |
| A mirror stores before it cosigns | Only witnesses were watched on a failing disk. | Mirrors are too. With fsync errors ignored, that gave 9 violations. |
| Without mirrors or a majority, writes are refused and reads go on | Only an outage of witnesses was judged. | `long-mirror-loss` and `three-down`. |

New kinds change what a seed deals, so seeds 30 to 33 are run with `--only` the 29 earlier kinds.

These are all the runs up to 46cb008. Each lasted 240 s unless said otherwise.

| Commit | Seeds | Result |
|---|---|---|
| ca72e17 | 30, 32, 34 | **Failed**: 7 violations of Progress, and 1 of P1 when reading a document back timed out. |
| ca72e17 | 31, 33 | Passed. |
| bcf4e02, with the new kinds | 1, each new kind once | **Failed**: 12 refusals of up to 4.4 s, on saturated cores. It passed on four idle ones. |
| 4beee68 | 35; 40, resets only, 150 s | Passed. The slowest refusal in 12 outages took 1.58 s. |
| 03d8ceb | 36, `--rate 300`, four shared cores | **Failed**: 147 slow refusals. |
| 0af7caa | 36 on twelve cores; 41, `resets-without-quorum` only | Passed. The same seed with more cores showed that processor time was the cause. |
| d097850 | 30 to 34, 36, 37 | Passed. Seed 36 had the same four cores, less shared, and its slowest refusal took 0.19 s. |
| b724879 | 30 to 34, 36 to 39, 41 | Passed, all ten: 457,721 operations and 798 faults, up to four runs at once on 3 to 6 cores each. |
| 46cb008 | The same | Passed, all ten: 450,951 operations and 839 faults, five runs at once on 6 cores each. |

The first three failures are put down to other work on the same six cores, at load averages of 130 to 320. Two separate clusters
stalled within seconds of each other, and a status call took 3 s. That is an inference: they were not reproduced,
and the client's retries, not yet fixed, must have added to the load. The failure at bcf4e02 was first blamed on the
machine alone as well. Counting the submissions in seed 36's record showed that much of the load was the client's own.

The nine machines found nothing at b724879 either: 34,931 operations, with disks filled for long enough that cosigners' writes failed.

## Mixed versions, long logs and sockets

Comparing the manual with the drill after 0.2.0 showed what no run had met: two versions together, a log with a whole chunk
(the longest of twenty runs had 19,155 entries), and a client that misuses its connection. Scripts around `cadastre-drill traffic`
covered these, and found nothing in the product. For two versions under every fault, the `cadastre` beside the drill was a
shell script that ran either. Histories and tiles were compared with what 0.2.0 had served from the same log.

These are the runs that the manual does not list.

| Commit | Run | Result |
|---|---|---|
| 4ba6a5b | The rolling upgrade; both versions with seed 50; bad connections; the long log, upgraded and damaged | Passed, with 29,468, 35,957, 12,649 and 12,934 operations. |
| 4ba6a5b, 34c5fd9 | `generate --changes 1200000` and `bench recover` for all 12 attacks, with seeds 61 and 62 | No wrong verdict. |
| 34c5fd9 | `go test ./...`, 12 packages at once on 12 cores, beside other drills, at load averages over 60 | **Failed**: all ten tests of `faults`. That package passed alone. |
| 34c5fd9 | Seed 1, `resets`, `--rate 10`, 20 s, with the drill itself denied descriptors for 8 s | **Failed**: 3 violations of Progress. |
| cf73cd8 | The same | Passed. |

**The failed tests** stalled before most had dealt a fault, which is put down to starved processors. But some stalls outlasted
the overload, with all five replicas standing for election for minutes. The drill had run out of descriptors, and its byte proxy
stopped accepting at the first error, which cut that link for good. Taking its descriptors away gave the same five candidates.
The proxy now tries again (cf73cd8), and no check, limit or workload changed. The reports of "another branch" in that run were
all for the open round beyond the end of a log that had stopped. They stay violations, since the log should have gone on.

**A mistake in a script.** To keep a mirror from sealing, the long log's run at 34c5fd9 put a directory in a segment's place. It did so
while the mirror was still copying its seed, so the mirror exited and named the path, and the script's two waits failed. It was started
by hand before the load ended, and the record passed. A run of its own then placed the directory after the start.

## Counts of release 0.3.0

All with 5 replicas and 3 mirrors. No honest replica sent a bad reply, and no saved change was lost.

**On one machine**, at commit 34c5fd9: `cadastre-drill faults --seed S --witnesses W --duration 240s`,
up to five runs at once, each on 6 cores of an AMD EPYC (8 for seed 43). The last three used the drill of cf73cd8. In all there were 898,164 operations,
1,656 faults and no violation. `lost-round` struck 91 times. "First 29" is `--only` with the kinds from `kill` to `recovery`,
in the order of `--help`. [An earlier section](#mixed-versions-long-logs-and-sockets) has the other runs of that commit, two of which failed: both met a bug in the drill, and one had starved processors too.

| Seed | Witnesses | Kinds | Operations | Saved | Refused | Unknown | Faults | Honest replies | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 30 | 40 | first 29 | 38,649 | 8,676 | 6,958 | 726 | 95 | 81,229 | 0 |
| 31 | 40 | first 29 | 36,325 | 8,138 | 6,474 | 829 | 91 | 74,019 | 0 |
| 32 | 16 | first 29 | 38,281 | 8,529 | 7,085 | 604 | 108 | 85,572 | 0 |
| 33 | 16 | first 29 | 37,586 | 8,680 | 7,001 | 535 | 115 | 72,708 | 0 |
| 34 | 16 | `lost-round` | 37,492 | 6,813 | 6,588 | 2,644 | 36 | 85,601 | 0 |
| 36 | 8 | all, at `--rate 300` | 115,387 | 19,779 | 27,062 | 2,408 | 81 | 268,308 | 0 |
| 37 | 40 | all | 39,368 | 6,916 | 8,864 | 915 | 81 | 101,638 | 0 |
| 38 | 16 | all | 37,220 | 6,307 | 8,853 | 575 | 92 | 88,613 | 0 |
| 39 | 40 | all | 36,939 | 7,112 | 7,962 | 488 | 86 | 80,771 | 0 |
| 41 | 16 | `resets`, `resets-without-quorum` | 37,720 | 4,881 | 10,927 | 385 | 40 | 139,337 | 0 |
| 42 | 16 | `lost-round`, `two-down`, `most-disks-lost`, `restart`, `cut-leader` | 36,835 | 8,024 | 6,306 | 885 | 73 | 74,822 | 0 |
| 43 | 40 | all | 38,847 | 7,771 | 8,338 | 389 | 86 | 90,053 | 0 |
| 44 | 40 | all | 37,243 | 6,945 | 8,152 | 678 | 87 | 85,076 | 0 |
| 45 | 16 | `lost-round`, `two-down`, `most-disks-lost`, `resets`, `resets-without-quorum`, `leader-dies` | 36,160 | 5,595 | 8,171 | 1,308 | 54 | 90,820 | 0 |
| 46 | 8 | all, at `--rate 300` | 105,769 | 17,690 | 26,023 | 1,531 | 88 | 238,434 | 0 |
| 47 | 16 | all | 38,320 | 7,427 | 8,356 | 582 | 86 | 91,475 | 0 |
| 48 | 16 | all | 36,543 | 6,957 | 7,861 | 527 | 88 | 86,510 | 0 |
| 49 | 16 | all | 36,227 | 6,754 | 7,947 | 484 | 89 | 86,277 | 0 |
| 53 | 40 | all | 38,636 | 7,351 | 8,568 | 641 | 87 | 90,107 | 0 |
| 54 | 16 | all | 38,617 | 7,578 | 8,332 | 688 | 93 | 95,437 | 0 |

**Mixed versions, long logs and sockets**, on the same machine and commit. The second and third rows are `cadastre-drill faults`. The others are
`cadastre-drill traffic`, with faults from scripts that are not in the repository. None had a violation.

| Run | What happened | Operations |
|---|---|---|
| Rolling upgrade from 0.2.0, 16 witnesses | One node at a time, with clients of both versions. While the versions were mixed, each one led, refilled an empty replica and mirror of the other, and made the term leap. One replica went back to 0.2.0. | 29,417 |
| Both versions, seed 52, 16 witnesses | 90 faults of all kinds. Each start of a node, of upkeep or of a recovery drew 0.2.0 or this commit at random. | 35,867 |
| 2.5 million entries, seed 51, 8 witnesses | 31 faults in 120 s: `kill`, `restart-all`, `empty-disk`, `old-disk`, `torn-write`, `flipped-bit`, and `recovery` four times. | 20,521 |
| The same log, upgraded from 0.2.0 | Kills while indexing and while refilling a replica and a mirror, flipped bits in a segment, and 38 damaged `.fine` files. All 1,731 histories and 4,875 tiles that were served matched those of 0.2.0. | 13,493 |
| The same, at the later commit fab33bb | The same faults on replicas only, and each chunk's two filters swapped. All 835 histories and 2,553 tiles matched. | 6,092 |
| The same log, and a mirror that cannot seal | Its feed stopped at 33 chunks. It cosigned again 15 s after sealing could go on. | 7,535 |
| Bad connections | 5,766 were half closed, reset, cut short, or slow to write or read, and each pipeline that was read to its end was right. Stalled ones were closed within 33 s, and an idle one after 2 minutes. No descriptor leaked. | 12,644 |
| No descriptors | Three nodes, and then all 16, could open nothing for 5 s. None exited. | 1,974 |

**With full disks**, on the same machine, at the earlier commit b724879: 115 s of `cadastre-drill traffic --rate 30`, with the data on
small `tmpfs` mounts. The witnesses' were filled for 40 s, then the mirrors' for 15 s, then the replicas' for 15 s. All 48 nodes
met `ENOSPC`, none exited, and writes resumed. There were 5,979 operations, 863 saved changes and no violation.

**On nine one-core virtual machines**, at commit b724879. Five ran a
replica each, three ran a mirror and 9, 15 and 16 witnesses, and one ran `cadastre-drill traffic --rate 60`.
A power loss drops the writes that were not synced. `cadastre-drill check` judged the two records together.

| Load | Faults | Operations | Saved | Refused | Unknown | Honest replies | Violations |
|---|---|---|---|---|---|---|---|
| 215 s | 5 power losses, 2 of them of all eight servers; 3 partitions, one of them one-way and one leaving 24 witnesses for 18 s; a pause; `ENOSPC` on four replicas and 31 cosigners; for 60 s, a replica and a cosigners' machine an hour ahead, and a replica an hour behind | 20,629 | 4,219 | 4,200 | 102 | 51,565 | 0 |
| 145 s | 10 power losses, 3 of them of all eight servers; 14 partitions, 4 of them one-way; a pause; throughout, 25 to 50 ms of delay and 0.5% loss on what each server sends | 14,302 | 3,897 | 1,687 | 235 | 22,982 | 0 |

## The check of release 0.4.0

Unless said otherwise, all on one 32-core machine that other work shared. "The three runs" are
[the final ones](#the-final-runs-of-release-040). No run gave a wrong answer or lost a saved change.

| Code | Run | Load average | Result |
|---|---|---|---|
| 3369dd1 | Seed 60, 16 witnesses, 200 s of all kinds | 21 to 65 | Passed: 31,834 operations, 55 faults. |
| 1eaa2a7, with the drill of 7fc1a0d | The three runs | 148 to 433 | Seeds 62 and 63 passed. **Seed 61 failed**: a recovery refused. |
| 5ad4208 | The three runs | 64 to 107 | Seeds 61 and 63 passed. **Seed 62 failed**: `slow-leader`. |
| 5ad4208 | Seed 64, 40 witnesses, `--rate 200`, 14 times `recovery-on-workers` | 56 to 173 | Passed: 74,876 operations. |
| efe180e | Seed 62, with the deck that had failed | 104 to 155 | Passed: 37,935 operations. The slow disk's p99 was 1.6 s. |
| 8a2d419 | The three runs, with `recovery-mid-round` added to the deck of seed 62 | 102 to 198 | Passed, with the counts below. |
| d15a7ac | The ten machines' script, rehearsed on one | About 70 | **Failed**: three new replicas got no seed. Its two loads had no violation. |
| d15a7ac | The same, once it waited for the new replicas | About 30 | Passed: 10,402 operations. |
| 8924194 | Ten machines | | Passed at the first try. |
| 99d2422 | The three runs | 22 to 68 | Passed: 73,122 operations. |
| 6e3147a | The three runs, the ten machines and 32 storms | 18 to 54, for the three | Each passed at the first try. These are the manual's results. |

The counts at 8a2d419, with 1,924 final refusals:

| Run | Seed | Witnesses | Operations | Saved | Refused | Unknown | Faults | Honest replies | Violations |
|---|---|---|---|---|---|---|---|---|---|
| Every kind once | 62 | 40 | 40,560 | 8,353 | 7,734 | 1,211 | 50 | 99,814 | 0 |
| Founded by 0.3.0, upgraded, moved to version 3 of the rules; then both `recovery` and `recovery-on-workers`, `kill`, `empty-disk`, `cut-leader` and `bad-witnesses` | 61 | 40 | 17,936 | 4,273 | 3,145 | 122 | 55 | 32,266 | 0 |
| 200 s of `broken-handover`, `upkeep-among-liars`, `recovery-on-workers`, `wrong-clocks`, `lost-round`, `most-disks-lost` and `resets` | 63 | 16 | 32,806 | 6,700 | 5,757 | 1,201 | 34 | 67,633 | 0 |

**The replicas that got no seed.** The script began the recovery as soon as it had started them. A replica with `--await-seed`
touches 2 GiB before it listens, which took over 4 s, and the whole recovery took 3.8 s. It named the three that it had missed, and said to run it
again, as the manual describes. The script now waits until each logs `waiting for the seed`.

**The recovery that refused.** The fence cut a round short: 10 honest witnesses had signed it, and 21 had not.
The 9 liars answered with forks. So the saved head contained only 21 answers, and the open round, which contained 31,
was excluded by 30. The drill's other three violations followed from the epoch staying fenced. The refusal is safe, and the manual
describes it, so the drill was wrong to demand that one run complete. It now takes the ruling on offer for exactly this refusal, and P1 judges
what the ruling keeps. Chance brought the case about only that once, so `recovery-mid-round` stages it.
It still costs a ruling, and a certificate that gives branches up, although nothing is in doubt. To avoid that, a record
would have to name a head that is a proven prefix of the tree that holds the answers. That changes the trust format, and was not tried.

**The slow leader that was not slow.** The lead moved within a second. But three of 163 updates were resends of changes that had
fallen into doubt earlier, two of them in the fault before. The rules refused each within 55 ms, and the client rightly went on calling them
unknown, which the drill counted as 2 s. A change that fell into doubt before the judged time now counts with its real time.
Any other unknown outcome still counts as too slow, and the limits are unchanged.

**Both changes excused too much.** A second reading agreed that each test had demanded more than the promises say, and found each replacement looser than its reason.
The record of the slow leader's run was gone by then, so its three resends were not counted again.

| Excused | Hole | Since 2d66ca7 |
|---|---|---|
| A ruling among liars | The drill believed the refusal's text. A planted bug that made every recovery ask for that ruling passed `recovery-on-workers`. | The drill asks the honest witnesses. Some must be beyond what the ruling keeps, with a quorum on neither side, and no entries may be given up. The planted bug fails. |
| An earlier doubt | Any prompt unknown passed, even if the replica had failed too. | A tap must have seen a replica refuse the change, without `retry`, during that call. |

The ruling is a cost of this release: the programs of 0.3.0 completed one run of `recovery-mid-round` without it.

**The short set on starved processors.** In one run of the whole suite, at load averages over 60, three tests of `faults` missed
time limits: the load's setup, `distant-restart` and quick refusals. Even calm writes took 3 to 15 s then. The cause was not shown.

**Slow refusals under resets.** `TestBrokenConnectionsLogNothingThatWasRefused` failed again on two busy cores. Its drill was then run
four times each with this code and with 0.3.0, all at once, at load averages of 92 to 149. This code failed three times (1, 24 and 82 violations of P4),
and 0.3.0 twice (4 and 28). The violations shown were refusals after 2.1 to 3.1 s or, with this code only, prompt unknowns. The resets toppled a leader every 2 to 4 s.
In one run the leader elected 3.4 s into the outage logged that it refused writes only 2.05 s later. So it seems that a new leader starts the wait for a quorum afresh,
and takes changes meanwhile. That was one of [three causes](leading.md#refusals-while-leaders-change), now fixed. The test is unchanged.

**The batch verifier's secrets** were read against the proof in `curve/mixing.go`. Cells, turns and multipliers come from ChaCha8, seeded by
`crypto/rand`, through unbiased draws, and are drawn again for each grid and each sum. The search for bad signatures has weights of its own, and accepts nothing.
Weights are used again only to find which deferred batch failed. No batch joins that sum afterwards, and a bad batch lies in at most five of the ranges
that are tried, so it passes at most five times in 2^127. `TestNoSumReusesAWeight` now guards the freshness.

## Storms, and the release's last changes

After those runs, workers came to keep placeholders and borrow spans, replicas to exchange a seed's state, and clients to send a late update twice.
The drill's recoveries have a log of one span, their workers fail only as the replay begins, and no replica waits for a seed. So `--storm` was added.
Its faults follow lines of progress, since a fixed time falls in another stage whenever the machine's load changes.

All of these ran on 32 cores at load averages of 160 to 270, with 2 to 5 workers, on histories of 1.1 or 1.5 million changes.

| Code | Run | Result |
|---|---|---|
| 9343fc3 | 52 storms, over all 16 attacks, some with false or deleted hints | No difference from what was planted. |
| 1245e11 | 11 storms, of `imported` and `resale` | The same. |
| 3fc7607, with one more line of progress | 49 storms that struck workers within 0.3 s of the call for the final records, or during a rebuild. No storm before had cut those records short. Two did here. | The same. |
| 9343fc3 | The five replicas' segments cut to 3 MB, or overwritten, 0.6 s into the replay, and a worker killed | The same. |
| 9343fc3 | The command frozen for 40 s, once in the replay and once in the delivery | Right roots and verdicts. After the first, two mirrors' last 12 entries were reported as unread, which the rehearsal counts as **two differences**, and the replay finished without its workers. |
| d271bc0 | `faults`, seed 73, 8 witnesses, 150 s of nine kinds that make updates late | 24,264 operations, and no violation. Coverage showed that every statement of `client/standin.go` ran. |

The storms dealt 610 faults, and in four of them no worker was left.

**Tests that had become looser.** Every test that changed after af5e680 was read again. Four were tightened.

| Test | Hole | Now |
|---|---|---|
| The workers' fault tests | A shard's `apply` had become one long call, so a fault at that moment came before any work. No moment lay inside a reply. | Workers are also killed, frozen and hung halfway through the first frame of `apply` and of `finish`. |
| A witness's late answer to the fence | It passed if the answer was in neither the record nor the findings. | An answer that is sent well within its grace must be in both. |
| A rehearsal's check of damage | With workers, unreported damage passed in any source that was not read whole. | The source must also have given too few entries to have given that chunk. |
| A rehearsal's first update | It was sent again for up to five minutes. | More than a minute is a difference, as in Progress. |

The generator still puts no damage between a rewrite's start and the end of its tile, where no audit could name the very entry.
`TestDamageInTheTileOfARewriteIsNotTakenForIt` covers that stretch.

## Does the drill have teeth?

Besides the spoiled records in the tests, four bugs were planted in a copy of the product, one at a
time. Each met 12 s of one kind of fault, with 8 witnesses and seed 1.

| Planted bug | Fault | Violations |
|---|---|---|
| A failed fsync is ignored | `failed-fsync` | 78, P1 first |
| The client accepts an older checkpoint | `hostile-replica` | 243, P2 first |
| Cosignatures are not counted | `hostile-replica` | 1,776, P2 first |
| A transfer's seller and stamp are not checked | `kill` | 571, P5 first |

## The check of release 0.5.0

The four final runs are [below](#the-last-runs-of-release-050). Before them, at e5680a6, the same model made three with no violation (37,865, 25,012 and 8,707 operations).
It stopped three more unchecked, when the last fixes arrived. The final runs had no TLS, no stock witnesses and no full chunk. They left out `narrow-clients`, `slow-mirrors` and `restart-among-slow-witnesses`.

Testers and fixers made some thirty runs of the outside checker on earlier commits of this release. None showed a lost change or a wrong answer. These had violations:

| Run | Violations | Cause |
|---|---|---|
| Any disk may be lost; then twice with the trigger | 1 each | [A panic](bugs/core-replica-panics-as-its-log-reloads.md) |
| Twelve kinds of sick leader | 5 | [A slow archive](bugs/leader-with-slow-archive-keeps-the-lead.md); starvation was not ruled out for two episodes |
| Two whole runs | 1 each, `not-drained` | Probably [a stopping leader](bugs/stopping-leader-drops-replies.md) |
| Two runs, one of them at a load average of about 300 | 2 and 1, of time limits | Not shown |
| A partial upgrade that left four replicas on 0.4.0, by mistake | 7 | Bugs of 0.4.0. An upgraded mirror also ended empty, which was not traced. |

## A check of the tests that release 0.5.0 changed

A model that did not write the changes checked them against release 0.4.0. It found no bug in the product.

**The simulation was looser than it had to be, and is now stricter.** Its seeds and schedules are the same, and 30,000 more pass too.

| Change | Verdict | Now |
|---|---|---|
| The trustees' refusal was excused if a note vouched for the head | Not forced. Seeds 469 and 2096 need the note, and the simulation signed none. | No excuse. The product's own `Prove` drafts the proofs, and the note is signed. |
| A recovery hears the slow witnesses when a round is in doubt | True to the audit, and no check was skipped. But the head from the prompt answers was no longer judged. | Both heads are judged. |
| The head is found again after a refused upkeep | That head missed the check that an honest witness saw it. | Every head gets that check. |
| A record may name branches as unsaved | No hostile drafter tried it. | One tries every history that lacks a saved round. |

Seven bugs were planted, one at a time:

| Planted bug | Before | Now |
|---|---|---|
| The drafter omits the note; a trustee ignores it | Both missed | Both caught |
| A trustee takes "unsaved" with no proof | Missed | Caught |
| An excluded head is returned; no round is ever cut; a round is cut with no proof; two mirrors exclude a round | All caught | All caught |

The other changes were read, and only `slow-witnesses` was run.

| Change | Verdict |
|---|---|
| `recovery-mid-round` and `recovery-on-workers` allow no ruling | Stricter. |
| A fault gets 20 tries, every kind must strike, and a leader must die at all 11 steps | Stricter. A miss fails in CI, and elsewhere skips the test after its violations are judged. |
| Lags and narrow links in the drill's network | They do nothing outside the new faults. |
| Fewer drills run at once | No drill's own limits, load or seed changed. They starve each other less, which no test had set out to do. |
| The rehearsal stops resending after a minute, and judges damage in little-used sources | As strict, since over a minute already failed; and stricter. |
| `slow-witnesses` allows refusals during its first two sales | Within the promises. Witnesses that are silent for 6 s look like an outage, in which changes must be refused from 5 s on. That a slow cosigner "still counts" has no time limit, and 0.4.0 already said that the leader goes by two rounds. The refusals after the first slow round are that choice, and are not forced. The four sales took 16.7, 18, 12 and 12 s. |
| `TestADraftRulingMakesNoSealTrueOrFalse` | Weaker where seals are unchecked, as in a recovery: a false seal may be missed, and a forgery be only in doubt. The old assertion stands whole in `TestKnownIssueARecoveryUnderARulingCannotJudgeTheLastSeal`. So it is an open bug, and no equal replacement. |
| `TestAFenceOfAClosedEpochThatReachedNobodyIsDraftedAgain` | Likewise. It became a known issue's test, which skips on one message only. Its passing successor covers an upkeep, and not a recovery. |
| `TestRepeatedFieldStopsNoSync` | Weaker. It only plans, and has no second row, so it does not show that the other rows are saved. That the record is made whole moved to `TestKnownIssueSyncCannotRestoreALostPart`. |

## The final runs of release 0.4.0

On one machine, at commit 6e3147a: three runs of `cadastre-drill faults` side by side, on 30 cores at load averages
of 18 to 54. Each run is judged against every promise.

| Run | Seed | Witnesses | Operations | Saved | Refused | Unknown | Faults | Honest replies | Violations |
|---|---|---|---|---|---|---|---|---|---|
| Every kind once | 62 | 40 | 27,866 | 5,783 | 5,264 | 692 | 50 | 70,604 | 0 |
| Founded by 0.3.0, upgraded, moved to version 3 of the rules; then both `recovery` and `recovery-on-workers`, `kill`, `empty-disk`, `cut-leader` and `bad-witnesses` | 61 | 40 | 11,668 | 2,897 | 1,821 | 94 | 55 | 20,383 | 0 |
| 200 s of `broken-handover`, `upkeep-among-liars`, `recovery-on-workers`, `wrong-clocks`, `lost-round`, `most-disks-lost` and `resets` | 63 | 16 | 31,811 | 6,310 | 6,121 | 842 | 44 | 66,819 | 0 |

The replies include 1,700 final refusals. After the upgrade, `cadastre verify --log` recomputed the last
certificate from a mirror and the founding trust file alone.

Two [storms](../docs/drill.md#bench-recover) struck each of the 16 attacks, on histories of 1.1 million changes with 2 to 5 workers.
They dealt 212 faults, and nothing differed from what was planted.

**On ten two-core virtual machines**, once. Five ran a replica each,
four ran 10 witnesses each and the mirrors, and one ran `cadastre-drill traffic --rate 60`. Replicas and mirrors served TLS.
A power loss drops the writes that were not synced. The faults came from scripts that are not in the repository.

| Load | Faults | Operations | Saved | Refused | Unknown | Honest replies | Violations |
|---|---|---|---|---|---|---|---|
| 150 s | A rolling upgrade from 0.3.0 with 2 power losses, then version 3 of the rules | 14,629 | 4,529 | 1,629 | 5 | 17,990 | 0 |
| 300 s, after an intrusion on every replica's disk | 8 power losses, 3 of them of all replicas and 2 of all cosigners; 5 partitions, one of them one-way and one leaving 20 witnesses for 22 s; 9 lying witnesses; a pause; 50 s with 25 to 50 ms of delay and 0.5% loss | 28,598 | 7,382 | 4,617 | 116 | 44,076 | 0 |
| 30 s | None, but it followed the recovery below and a power loss of all ten machines | 3,709 | 1,098 | 275 | 0 | 4,016 | 0 |

The recovery refused with 20 witnesses. It then completed among 9 liars with the log key, without a ruling, while three of its
four workers failed during the replay: one killed, one frozen and one without power. A waiting replica, and a machine with 10 witnesses and a mirror, lost
power too. All five replicas got their seed in that run. `cadastre verify --log` recomputed the certificate, and all 57 verdicts were those that the intrusion called for.
`cadastre-drill check` then judged the last two loads together against the recovered log, and 15 s without a quorum against P4, with no violation.

### The last runs of release 0.5.0

**On one machine**, release 0.5.0 at commit 2a25b1d, with 40 witnesses, at load averages of 35 to 110. A model that had written none of the code made the runs.
The outside checker is the testers' own, and is not in the repository. It shares the same parts with the product as the drill's, and also reads history, RDAP and WHOIS.

| Run | Operations | Saved | Refused | Unknown | Faults | Violations |
|---|---|---|---|---|---|---|
| The drill, seed 703: 41 kinds, with all four recoveries | 62,847 | 13,228 | 10,910 | 2,615 | 52 | 0 |
| The drill, seed 704: upgraded from 0.4.0, moved to version 4 of the rules, then `kill`, `narrow-links`, `slow-witnesses` and `recovery` | 25,421 | 4,090 | 4,208 | 2,465 | 53 | 0 |
| The outside checker, with 5 recoveries and 3 upkeeps | 125,650 | 17,728 | 15,844 | 466 | 34 episodes | 0 |
| The outside checker: upgraded from 0.4.0 amid faults, then version 4 of the rules and a recovery | 41,449 | 8,623 | 3,693 | 218 | 16 episodes | 0 |

## The check of release 0.6.0

**On one machine**, release 0.6.0 at commit d5a21b3, with 40 witnesses, at load averages of 11 to 67. A model that had written none of the code made each run once.
The outside checker is the testers' own, and is not in the repository. It shares the same parts with the product as the drill's, and also reads history, RDAP and WHOIS.

| Run | Operations | Saved | Refused | Unknown | Violations |
|---|---|---|---|---|---|
| The drill, seed 806, with 21 faults | 29,458 | 5,581 | 5,886 | 876 | 0 |
| The outside checker: all 26 episodes, with 6 upkeeps or recoveries | 151,982 | 75,095 | 12,231 | 1,716 | 0 |
| The same: 42 random episodes, with 15 upkeeps or recoveries | 387,734 | 274,835 | 24,448 | 6,712 | 0 |
| The same: upgraded from 0.4.0 amid faults, with 3 upkeeps and a recovery | 45,693 | 9,234 | 4,351 | 226 | 0 |
| The same from 0.5.0 | 47,268 | 9,198 | 5,090 | 140 | 0 |

Earlier runs, by models acting as testers, mostly had 4 witnesses and a loaded machine. None lost a saved change or gave a wrong answer. These broke a limit on time:

| Run | What happened |
|---|---|
| All standard episodes, at a load of up to 290 | 8 of 202 calm edits were slow. It was put down to starvation, and not repeated. |
| Failing or hung disks at a minority | 6 outcomes took over 10 s: [a bug](bugs/core-hung-reads-delay-a-write.md). |
| Slow syncs at cosigners | Writes stopped: [a bug](bugs/core-slow-mirror-syncs-stop-writes.md). |
| Every read of a replica delayed, twice | Outcomes took over 10 s. They did not once only its data files were delayed, so Go's runtime was probably stalled. |

`TestLimpingLeaderHandsOver` failed once, at a load average near 200, in two ways:

- Its updates had a p99 of 4.6 s. With no fault at all, an update took up to 3.6 s in that run, so the machine was starved. The test's limit is unchanged.
- The checker reported a wrong holder. A replica had answered from the founding's checkpoint, 1:77, that nobody held a number of the arena. That was true, since the load adds the arena later.
  The checker took every such answer for wrong. It now requires that an answer and the log agree on whether a number is held, and a new breakage shows that it catches a denied holding.

A model that wrote neither change checked that one, and the simulation's loss of its excuse for refusals. The old and new comparisons differ in one of twelve cases: the true answer.
The simulation now catches two planted faults that it had passed.

## The check of release 0.7.0

**On one machine**, release 0.7.0 at commit 63a43f5, with 40 witnesses. A model that had written none of the code made each run once.
The outside checker is the testers' own, and is not in the repository. It shares the same parts with the product as the drill's, and also reads history, RDAP and WHOIS.

| Run of the outside checker | Operations | Saved | Refused | Unknown | Violations |
|---|---|---|---|---|---|
| Every standard kind of fault, with recoveries, up to epoch 10 | 330,317 | 200,295 | 20,003 | 2,617 | 0 |
| Upgraded from 0.6.0 amid faults, with empty, old and damaged disks, and a recovery | 67,962 | 11,510 | 8,065 | 319 | 0 |
| The same, with up to all five replicas losing their disks while releases were mixed | 92,032 | 12,832 | 10,424 | 409 | 0 |
| Three replicas go on without the other two, and rounds are lost (16 witnesses) | 64,940 | 10,427 | 8,135 | 191 | 0 |
| A liar passes on lost rounds, and a fence meets liars (16 witnesses) | 19,167 | 2,570 | 1,204 | 40 | 0 |

About 179,000 of the first run's saved changes only fill the log. The machine's load average was 70 to 170.

Before those, models acting as testers made about 30 runs, on 0.6.0 and on the fixes as they came, at load averages of 40 to 130. They added TLS, loss of power,
wrong clocks, changes of the roster and of quorums, and chunks of over 128 MiB. None lost a saved change. These had violations:

| Run | What happened |
|---|---|
| Loss of power, 117,653 operations | A recovery did not find an open round: [a bug](bugs/power-loss-hides-open-round-from-recovery.md). One refusal took 12.5 s, which was put down to starvation. |
| nginx with wrong clocks, 34,896 | 52 replies were nginx's own 502, and 3 came from nodes whose clocks were outside their certificate's validity. No write was saved for a minute, at a load of 130. That did not recur with right clocks. |
| Changes of the roster, 58,124 | 5, since the harness gave returning witnesses the wrong key |
| Proxies that answer 404 and 502, 2,894 | 18, all the proxies' own pages |
| Down to no mirrors, 9,035 | 40 documents were not restored after a recovery, probably since no mirror kept them. No control was run. |
| A chunk of 147 MB with damage, twice, 160,110 | Two changes that were sent again timed out at 15 s. Two backups got 503 while a node mended itself, and a `recover` passed the harness's limit of a minute. |
| The first outside checker, 145,305 | A replica that had just been replaced exited, as it should. From reading, the recorder expects that only once `operator replace` has returned. It was not run again. |

Six of the first testers' scripts give entries up, and are now refused until the changes after the loss are [decided on](bugs/ops-given-up-entry-revives-a-forgery.md). They pass with `"revive_untried": true` in their rulings:
`cosigner-audit-calls-a-hole-damage`, `cosigner-mirror-never-takes-a-hole`, `disk-rebuilt-tree-forgets-holes`, `disk-check-misses-held-middle`, `operator-given-up-entries-called-damage` and `recovery-mirrors-never-accept-a-hole`.

`TestLimpingLeaderHandsOver` failed once more, at 9f52ed6, with a p99 of 2.011 s against its limit of 2 s. The machine's load average was about 150, from the other packages and from testers' clusters.
To tell a regression from starvation, it then ran three times at that commit's successor and three times at e693b70, side by side, at a load of 35. The p99s were 547, 533 and 850 ms against 508, 564 and 790.
So starvation is the likely cause, and nothing in the product or the test was changed. `make test` now runs the fault tests alone on every machine, as it did on small ones.

`TestSlowWitnessesOnlySlowWrites` and `TestSlowMirrorsOnlySlowWrites` failed once, with [the fix to the leap](bugs/leap-after-lost-disks-lands-too-low.md): sales were refused, and saved at their second or third try.
The drill shared six cores with other tests, at a load near 100. It was then run again, unchanged and alone on those cores, and passed. Starvation is likely and not proven. The fix acts only where replicas start on the witnesses' word.

Further runs of the outside checkers were made on the later fixes, and none lost a saved change or gave a wrong answer. Besides those that showed a bug of [the index](bugs/README.md), two had violations.
In one, 40 outcomes were late while a replica was denied file descriptors. In the other, of 174,962 operations, a replaced replica again exited before `operator replace` had returned.

These runs were of d317735, with 40 witnesses. The one violation is that same exit of a replaced replica.

| Run of the outside checker | Operations | Saved | Refused | Unknown | Violations |
|---|---|---|---|---|---|
| Upgraded from 0.4.0 amid faults, with 3 upkeeps and a recovery | 50,964 | 9,651 | 5,487 | 206 | 1 |
| The same from 0.6.0 | 51,196 | 10,350 | 4,969 | 172 | 0 |

## The check of release 0.8.0

The round had been replaced, so a model that had written none of the code brought the outside checker up to date and ran it on both kinds of epoch.
Its proxies now read the leader's requests, and stop a round at one of 13 points, or 8 in the old kind. The cosigners' own status then shows how far the round got.
What was stopped is dropped, or arrives after the leader's death. At each point one of these follows:

- the leader is killed or frozen, or every node is killed;
- the tolerated witnesses and a mirror come back on old or empty disks;
- the round is lost: of the three replicas that hold it, two stay down and one loses its disk;
- an upkeep, or a recovery without the replicas. Half of those recoveries meet the tolerated liars, who have the log key.

Epochs of the old kind were founded by 0.7.0 and upgraded node by node under load. Four witnesses stayed on 0.7.0, so that later epochs kept that kind.
"Standard" is 30 episodes of kills, freezes, cut links, lost and full disks, lying witnesses, a lying mirror, upkeeps and recoveries. Other work shared the 32 cores.

| Run | Code | Witnesses | Faults | Load average | Operations, old kind | New kind | Violations |
|---|---|---|---|---|---|---|---|
| 0 | 4494fad | 16 | An upkeep and a recovery | about 60 | | 11,026 | 5 |
| 1 | 4494fad | 40 | At each point | 66 to 228 | | 102,054 | 1 |
| 2 | 4494fad | 40 | The upgrade, standard, the change of kind | 66 to 229 | 180,338 | 7,661 | 0 |
| 3 | 6bbcd80 | 16 | The upgrade, and at each point | 96 to 228 | 59,180 | | 1 |
| 4 | 6bbcd80 | 16 | The change of kind in mid-round | 169 to 194 | 6,097 | | 1 |
| 5 | 6bbcd80 | 40 | Standard | 92 to 171 | | 163,320 | 0 |
| 6 | d9474d9 | 40 | Storms while releases are mixed; the change of kind by a recovery among liars | 105 to 122 | 12,633 | 12,440 | 0 |
| 7 | d9474d9 | 16 | At each point; fences that race rounds; one true mirror; any replicas lose their disks | 92 to 147 | | 66,025 | 0 |
| 8 | a89642f | 40 | The change of kind in mid-round, with three witnesses upgraded only afterwards | 83 to 124 | 10,948 | 15,538 | 0 |
| 9 | a89642f | 16 | The scenes of earlier bugs | 72 | | not checked | |
| 10 | a89642f | 40 | As run 7 but for the last, and upkeeps and recoveries at each point | 56 to 226 | 89,089 | | 0 |
| 11 | a89642f | 16 | The scenes of earlier bugs | 116 to 226 | | 33,540 | 1 |
| 12 | a89642f | 16 | The rest of those scenes | 112 to 169 | | 7,908 | 0 |
| 13 | 8c71ac7 | 40 | Standard, and everything at each point | 93 to 207 | | 381,268 | 0 |
| 14 | 8c71ac7 | 40 | The upgrade, the same, and the change of kind | 93 to 207 | 305,584 | 22,893 | 0 |
| 15 | 8c71ac7 | 16 | An upkeep and a recovery | 179 to 198 | | 12,206 | 0 |
| 16 | 7146369 | 40 | The upgrade, pauses, recoveries at each point, racing fences, the change of kind | 124 to 198 | 59,268 | 14,895 | 0 |
| 17 | 7146369 | 40 | Pauses, deaths and lost disks at each point, storms, racing fences | 147 to 198 | | 48,590 | 0 |
| All | | | | | 723,137 | 899,364 | 9 |

No run lost a saved change, gave a wrong answer or answered late. No recovery or upkeep in the new kind refused for doubt. These failed:

| Run | Why |
|---|---|
| 1, 3 | Writes stopped for the whole minute after a lost round. The dead leader's late requests reached the witnesses, no mirror had the entries, and the two replicas that had them were down. Writes resumed when those returned. The [survey](consensus.md#a-starts-survey-at-release-0140) is meant to wait then, but the limits did not name this case, and now do. The harness had skipped the points that leave no copy, and overlooked that late requests make one more. It now runs them all, and allows the wait only while too many witnesses show that round. |
| 0 | The harness read documents with an operator's key, which a recovery now retires. |
| 4 | The harness expected the change of kind while a replica was down. The upkeep kept the old kind, and said why. |
| 9 | The first scene erases a document in advance, which is now refused, so the run stopped. |
| 11 | A scene gave an upkeep the founding's roster after four later epochs. It was rightly refused. |

**A needless cut.** In the old kind, a fence that met a round at 20 or 24 witnesses and no mirror needed the marked [cut](../docs/refusals.md#cutting-the-log), even with every node honest and up.
Release 0.7.0 left that round out by itself. Runs 2, 6, 10 and 14 took five cuts, two of them with no fault but uneven links or none at all, and none lost a saved change.
Since 082ca6f such a round is left out again. Run 16 met that point among liars, and its 12 recoveries from the old kind needed no cut.

**A wrong guess.** After a dozen recoveries each replica used a whole core, and the packing of records for RDAP was suspected. In a profile of one that had just started, after 21 recoveries, two fifths went to checking their certificates.

**Teeth.** The checker caught each of 38 spoiled copies of the records of runs 5 and 15. In two runs that the table leaves out, every node was put back on an old disk after five changes were saved, which no
design survives. Each time it reported five changes as lost, among 119 and 149 violations.

**After the fixes to the holds and to lost rounds.** The three last runs were repeated at f842a75, at a load average of 28 to 89. They recorded 306,122 operations in the new kind, 273,538 in the old and across the change, and 10,821.
Nothing was lost and no answer was wrong. One check failed: in the scene with one true mirror, no write was saved in its 4 s. That scene kills one mirror, and swaps another for a liar that cosigns anything and denies having a log.
A round was in flight at the swap. By reading the code, the leader must then find where the liar's log ends before it feeds it again, as in 0.7.0, and cannot. With one mirror dead and one lying, no progress is promised.
That cause was not reproduced, and the scene was left as it is.

## The check of release 0.9.0

A model that had written none of the code extended the outside recorder. It now also reads through four followers, three of them fed by other followers and one also by a relay that lies in ten ways,
and through a stock nginx that caches and balances. It robs the registry under load, and offers twice what five one-core replicas carry in single requests. It checks that:

- no follower's lookup, history, entry, receipt, checkpoint, RDAP or WHOIS answer is from after a forgery, that answers then carry the alarm, and that none carries a false one;
- no client goes back, whatever mix of replicas, followers and caches it asks;
- a follower on any disk, and under any lie, is current within a minute and gives no answer that is 10 s out of date;
- a refused change is never logged, and an overload with no fault leaves none unknown.

Every run follows. Run 9 had 40 witnesses and the others 16. A commit stands for the build that had its fix, before it was merged with other work.

| Run | Code | Faults | Load average | Operations | Violations |
|---|---|---|---|---|---|
| 1 | 977b8f8 | Followers under lies, cuts, lost disks and a storm | 63 to 150 | 74,462 | 517 |
| 2 | 33bbc8c | Two robberies, upkeeps and recoveries | 63 to 134 | 53,475 | 1,196 |
| 3 | 33bbc8c | Overload | 65 | not checked | |
| 4 | 33bbc8c | Overload, also with a frozen leader; catch-up by difference | 113 to 150 | 306,194 | 504 |
| 5 | 33bbc8c | Overload across a stall of 3 s | 71 to 92 | 208,090 | 1 |
| 6 | 33bbc8c | Overload, and the stall, with no proxies | 40 to 47 | 389,419 | 0 |
| 7 | 789e100 | The same | 47 to 53 | 408,035 | 0 |
| 8 | 789e100 | The same through proxies | 36 to 45 | 370,731 | 1 |
| 9 | 789e100 | Standard; site losses; quick elections; lies | 36 to 82 | 270,821 | 0 |
| 10 | 789e100 | The upgrade from 0.7.0; a robbery, and fences at each point, in the old kind | 36 to 78 | 81,833 | 0 |
| 11 | 789e100 | The upgrade from 0.8.0; catch-up among mixed releases; a robbery; fences | 38 to 78 | 164,384 | 0 |
| 12 | 30a25b7 | As run 8, and with the leader cut off | 69 to 79 | 473,871 | 1 |
| 13 | 30a25b7 | Two overloads with no proxies | 61 to 71 | 271,027 | 0, wrongly |
| 14 | 977b8f8 | Lies, with a new one that drags only the entries | 52 to 76 | 51,199 | 1 |
| 15 | 30a25b7 | As run 2; followers' cuts and disks | 41 to 76 | 72,246 | 0 |
| 16 | 8a076c1 | As run 13 | 28 to 30 | 366,684 | 4 |
| 17 | 8a076c1 | Site losses, outages, and the leader's death at each point | 32 to 46 | 45,591 | 0 |

No run lost a saved change, logged a refused one or gave a wrong answer, and no follower served a forgery. These failed:

| Run | Why |
|---|---|
| 14 | A feed that gave each checkpoint at once, and its entries after 1.7 s, kept a follower from answering for the whole minute, beside an honest feed. Others are now asked after 400 ms. Run 9 has that lie and the fix. |
| 4, 5 | An overload stopped writes for about 30 s and left 4,747 of its changes unknown; writes did not resume within 4 s of a stall. In an outage each waiting request called the leader every 10 ms, and they now share one call. But run 6 recovered without that fix, so its part is not established. |
| 8, 12 | Elections with no fault left 1 and 15 of the flood's changes unknown. An election emptied the queue and so ended the refusals, which now go on. That gain was not measured. Run 13 then showed that a flood stalls the recorder's own proxies for a second, so runs 4, 5, 8 and 12 had partitions that nobody asked for. |
| 13 | 18 changes beside the flood ended as unknown, and the check counted only the flood's. It now counts all. Followers missed the busy leader's heartbeats and gave their calls up, after which an invalid change cannot be refused. A call now outlasts 500 ms of that, unless the term changes. |
| 16 | 1,245 changes ended as unknown. Three of the four that we read had their connection reset by the leader, as happens past an address's limit of 7,500 there. The connections were not counted. That is a known issue. |
| 1, 2, 4 | The checker took nginx's own 502, while its servers were down, for a node's. It now allows one only up to 12 s after that. It also expected a recovery to list a later robbery, and missed 3 of 41 spoiled records since it excused every answer of a robbed replica. Run 15 caught all 41. |
| 3 | The recorder ran out of files. It now keeps at most 12,000 requests open, so it offers 1.6 to 2 times what is carried, and less in run 4. |

With no fault and no proxies, the flood's changes were saved at 60 to 110% of the rate before it, and the slowest took 3 to 6.5 s. Each replica had one core for its refusals too.

**Found by reading, or by hand.** A follower on an old disk answered at once if its one upstream was as old and no mirror answered. It now asks the witnesses, as a replica does.
One that restarted under an alarm fed routers the state at the alarm until it had replayed the rest. One address's requests for long runs of rounds took a server from 160 to 700 MB.
`audit --follow --past-alarms` raised each of three robberies once, one of them made while it was down.

**The changed tests.** Those of the replica and the client are as strict as before. The drill's check of followers catches an answer from after a forgery, but its calm took any alarm for being caught up.
So a false alarm that a later recovery cleared, or a held follower that answered nothing, passed. It now demands answers under an alarm at the forged entry, and no alarm otherwise.
`time-failover.sh` now sends for as little as 1.4 s after a kill, in place of 3.4 s, so it could miss a later stall.

**The last runs**, at 60d2164a, are in [promises](../docs/promises.md#the-faults). Each of two overloads without a fault left one conflicting change unknown, and none of the flood's.
One came with an election, and the other with missed heartbeats, whose cause was not established. That is open.

**A second model read the recorder's changes.** The later robbery and the proxies were the test's faults, though nothing shows that run 4's outage of 30 s is fixed. Two changes eased it.
It excuses a 502 if any one server was down, where all should be. And its cap on open requests slows the flood when the product slows. `time-failover.sh` has its 7 s again.

### Its last runs, by kind

The last runs were of 60d2164a, at a load average of 17 to 135. Nodes were upgraded one at a time, under load.

| Run | Witnesses | Operations | Violations |
|---|---|---|---|
| Faults in an epoch of the new kind | 40 | 389,079 | 0 |
| Across the upgrade from 0.7.0 | 40 | 364,422 | 0 |
| Across the upgrade from 0.8.0 | 16 | 156,344 | 0 |
| Followers' faults, and lost sites | 16 | 100,021 | 0 |
| Robberies, in each kind of epoch | 16 | 80,961 | 0 |
| Overloads | 16 | 557,464 | 2 |

The checker caught 41 spoiled records, and a planted loss of saved changes.

## The check of release 0.10.0

A model that had not written the code made the outside recorder strict again. A 502 is excused only if every server was down during that call, and a flood has no cap on open requests.
In *far* runs, witnesses are 140 to 280 ms away and mirrors 80 to 140, so that rounds overlap under default settings. The proxies' timings showed that most did. Two stock witnesses were litewitness.

Runs had 16 witnesses unless stated. Runs 18 to 31 are the whole set, made eight at a time beside other work, at a load average of about 60 to 260 on 32 cores.

| Run | Code | Faults | Operations | Violations |
|---|---|---|---|---|
| 1 | f8e7d113 | Far: ten kinds of fault with two rounds open | 312,904 | 226 |
| 2 | f8e7d113 | Overloads | 368,195 | 0 |
| 3 | f8e7d113 | Followers' disks | 26,894 | 569 |
| 4 | f8e7d113 | Far: the upgrade from 0.9.0 | 86,527 | 0 |
| 5 | 7be2c89b | Far: stock witnesses, lost rounds | 85,347 | 1 |
| 6 | 7be2c89b | Far: the upgrade from 0.7.0 | 62,496 | 1 |
| 7 | f8e7d113 | Far: a start that missed two rounds | 29,860 | 3 |
| 8 | 7be2c89b | Far: that, the standard faults and a robbery, with 40 witnesses | 325,763 | 0 |
| 9 | 7be2c89b | Far: a flood that was too small to overload | 172,638 | 0 |
| 10 | 731bb248 | Far: overloads | 622,431 | 0 |
| 11 | 731bb248 | The standard faults, and followers' | 294,158 | 0 |
| 12 | 731bb248 | The upgrade from 0.7.0 | 219,014 | 1 |
| 13 | 731bb248 | Robberies | 46,903 | 0 |
| 14 | 731bb248 | The upgrade from 0.8.0 | 88,552 | 0 |
| 15 | db397a1d | Overloads | 495,265 | 0 |
| 16 | db397a1d | Far: fences, a robbery and leaders' deaths | 110,287 | 0 |
| 17 | db397a1d | As run 12 | 235,268 | 0 |
| 18 | f24a1f13 | The standard faults, and each step, with 40 witnesses | 521,342 | 1 |
| 19 | f24a1f13 | The same across the upgrade from 0.7.0 | 490,208 | 0 |
| 20 | f24a1f13 | Followers' faults, and lost sites | 102,056 | 0 |
| 21 | f24a1f13 | The upgrade from 0.8.0, and recoveries | 274,008 | 1 |
| 22 | f24a1f13 | Overloads | 428,857 | 100,967 |
| 23 | f24a1f13 | Robberies | 53,342 | 0 |
| 24 | f24a1f13 | A robbery in the old kind | 42,622 | 0 |
| 25 | f24a1f13 | Far: faults with two rounds open | 383,270 | 1 |
| 26 | f24a1f13 | As run 8 | 408,098 | 2 |
| 27 | f24a1f13 | As run 4 | 108,565 | 0 |
| 28 | f24a1f13 | As run 6 | 82,900 | 0 |
| 29 | f24a1f13 | Far: overloads | 199,449 | 31,170 |
| 30 | f24a1f13 | As run 5 | 74,525 | 0 |
| 31 | f24a1f13 | Far: a minority restarts at each step | 67,065 | 0 |
| 32 | db397a1d | Far: the scenes that failed in runs 25 and 26, to find their causes | 30,459 | 3 |

No run lost a saved change, logged a refused one or gave a wrong answer. The checker caught 41 spoiled records and a planted loss. These failed:

| Run | Why |
|---|---|
| 1, 3 | [The manual's nginx](bugs/nginx-example-shuns-servers-that-are-back.md) answered 502. Fixed. |
| 7 | Replicas and a follower that had missed [two overlapping rounds](failover.md) answered no read. It was found by reading, and run 8 has the fix. |
| 12 | [A lookup failed](bugs/lookup-fails-at-a-fence-behind-a-balancer.md) as a fence fell. Runs 15 to 17 have the fix. |
| 5 | The recorder let a third round's votes arrive without its entries, which is the known limit on lost rounds. That scene now drops the third round. |
| 6 | The recorder wanted a write saved within an upgrade of about 0.3 s. That window now lasts at least 2 s. |
| 22 | Outcomes took over 11 s, counting their wait in the recorder's own queues. Run 15 timed each request where it was made. In both, those queues slowed the flood. |
| 29 | Outcomes took over 11 s, and 8,065 changes ended as unknown with no fault. The starved proxies held bytes for up to 8 s. Run 10, at a load of 40, had none. |
| 18, 25, 32 | Nothing was saved while one mirror was down and the recorder's lying one was needed. By reading, that liar refuses the call with which a leader resumes a broken push, so there was no quorum. The scene is unchanged. |
| 26 | In two windows most edits took over 2 s. Runs 8 and 32, at a load under 75, had no slow window. |
| 21 | Fifty old changes, sent again just after a recovery, had not all got their receipts within 15 s. The cause was [found later](#three-failures-that-a-starved-machine-did-not-explain). |

### The same runs on b088da25

Another model repeated the set once, again eight at a time beside other work. Runs 34, 37, 40 and 46 failed as 29, 25, 26 and 21 had. Runs 48 to 51 looked for the causes.

| Run | Faults | Operations | Violations | Load |
|---|---|---|---|---|
| 33 | Robberies | 48,230 | 0 | 59 to 80 |
| 34 | Far: overloads | 208,573 | 2 | 170 to 231 |
| 35 | Far: a minority restarts at each step | 57,221 | 0 | 157 to 210 |
| 36 | Far: stock witnesses, lost rounds | 68,242 | 0 | 14 to 139 |
| 37 | Far: faults with two rounds open | 304,371 | 1 | 14 to 231 |
| 38 | Far: the upgrade from 0.7.0 | 68,353 | 0 | 146 to 210 |
| 39 | Far: the upgrade from 0.9.0 | 92,334 | 0 | 14 to 85 |
| 40 | As run 8 | 345,498 | 1 | 14 to 231 |
| 41 | As run 18 | 432,894 | 0 | 10 to 231 |
| 42 | As run 19 | 402,297 | 0 | 10 to 231 |
| 43 | Overloads | 550,425 | 0 | 10 to 45 |
| 44 | A robbery in the old kind | 38,831 | 0 | 146 to 210 |
| 45 | Followers' faults, and lost sites | 96,425 | 0 | 10 to 85 |
| 46 | The upgrade from 0.8.0, and recoveries | 201,453 | 1 | 127 to 231 |
| 47 | A planted loss, which must fail | 7,149 | 345 | 189 to 202 |
| 48 | Far: three forms of the lying mirror, with progress only measured | 60,908 | 0 |  |
| 49 | Far: a late third round, likewise | 66,934 | 0 |  |
| 50 | Run 46, cut to two recoveries | 60,762 | 0 | 46 to 60 |
| 51 | Most of run 46, stopped before it had a result |  |  |  |

In run 48 the liar stalled 6 of 8 windows, exactly those in which it was asked for `/log/`. When it relayed those calls, it stalled none. So run 37 was the recorder's fault.
In run 49 each late third round stopped writes until a dead replica returned, which is the known limit on lost rounds.

### Three failures that a starved machine did not explain

The guess was that runs 34, 40 and 46 had only lacked CPU. Repeated unchanged on a quieter machine, two passed and one failed. New scenes then brought about one effect of starvation each, and found a cause in the product for all three.
f4042628 is release 0.10.0, and the later commits have the fixes. No run but the planted one lost a saved change or gave a wrong answer.

| Run | Code | Faults | Operations | Violations | Load |
|---|---|---|---|---|---|
| 52 | f4042628 | As run 34 | 250,528 | 0 | 3 to 22 |
| 53 | f4042628 | As run 46 | 146,482 | 0 | 3 to 59 |
| 54 | f4042628 | As run 40 | 332,393 | 1 | 3 to 63 |
| 55 | f4042628 | Far: 47 saved changes are sent again after a recovery, with 3 sales that were never logged | 14,100 | 0 | 23 to 30 |
| 56 | f4042628 | The same, near, on nodes that run an eighth of the time | 11,291 | 0 | 41 to 59 |
| 57 | f4042628 | The same with 400 such edits, on nodes that run freely | 13,765 | 3 | 45 to 63 |
| 58 | f4042628 | The same with 4 such edits, and a twelfth of the time | 19,249 | 1 | 45 to 63 |
| 59 | f4042628 | Far: an overload in which every cosigner moves 1 s away | 132,354 | 2 | 23 to 30 |
| 60 | f4042628 | The same, with a mirror's calls traced | 129,234 | 2 | 47 to 59 |
| 61 | f4042628 | The same with 0.8 s | 132,773 | 0 | 45 to 58 |
| 62 | f4042628 | As run 59, with the code's wait for votes raised to 20 s | 142,100 | 2 | 55 to 59 |
| 63 | f4042628 | Far: an overload of nodes that run a quarter of the time | 50,783 | 1 | 54 to 57 |
| 64 | f4042628 | Far: the leader's site is cut off ten times, with 40 witnesses | 44,601 | 4 | 48 to 61 |
| 65 | f4042628 | The same twenty times | 85,049 | 6 | 40 to 75 |
| 66 | f4042628 | Holds, enquiries, `watch`, and scenes of old bugs | 57,285 | 0 | 40 to 61 |
| 67 | f4042628 | The scene of run 86, from 0.10.0 to itself | 134,561 | 0 | 40 to 62 |
| 68 | f4042628 | As run 43 | 548,735 | 0 | 43 to 74 |
| 69 | f4042628 | As run 34 | 263,921 | 0 | 43 to 59 |
| 70 | f4042628 | As run 37 | 277,300 | 0 | 60 to 149 |
| 71 | f4042628 | As run 36 | 66,571 | 0 | 67 to 149 |
| 72 | f4042628 | As run 39 | 89,010 | 0 | 60 to 120 |
| 73 | f4042628 | As run 38 | 66,182 | 0 | 75 to 124 |
| 74 | f4042628 | As run 35 | 57,118 | 0 | 91 to 109 |
| 75 | f4042628 | A planted loss, which must fail | 6,369 | 133 | 91 to 94 |
| 76 | 4f48e228 | As run 43 | 431,801 | 0 | 100 to 122 |
| 77 | 4f48e228 | As run 34 | 205,868 | 0 | 104 to 122 |
| 78 | 4f48e228 | As run 59 | 125,227 | 0 | 104 to 109 |
| 79 | 4f48e228 | As run 63 | 43,211 | 3 | 106 to 109 |
| 80 | 4f48e228 | As run 40 | 335,133 | 0 | 61 to 108 |
| 81 | 4f48e228 | As run 46 | 158,224 | 0 | 70 to 108 |
| 82 | 4f48e228 | As run 57 | 8,951 | 0 | 92 to 99 |
| 83 | 99143029 | As run 43, with a floor under the flood | 528,546 | 0 | 82 to 108 |
| 84 | 99143029 | As run 34, likewise | 250,584 | 0 | 82 to 108 |
| 85 | 99143029 | As run 59, likewise | 132,072 | 0 | 96 to 101 |
| 86 | 99143029 | The upgrade from 0.10.0, with lost disks, a hold, a robbery and `watch` | 142,996 | 0 | 68 to 187 |
| 87 | 99143029 | As run 64 | 44,877 | 1 | 68 to 187 |

| Runs | Cause | How it showed |
|---|---|---|
| 21, 46, 57, 58 | [Each resent edit that was never logged had the log searched anew](bugs/old-batch-gets-no-answer.md), and the receipts waited behind that. | The first guess, that lists of IDs were being rebuilt, was wrong: runs 55 and 56 took under a second. Run 53 passed, but its first 50 changes took 3.0 s, and four were such edits. Run 82 took 0.3 s where run 57 gave up at 15 s. |
| 29, 34, 59, 60 | [Votes that took over 1 s made each push start over](bugs/late-votes-stop-writes.md). | In run 60 the traced mirror got no votes for 18 s, through three leaders. Run 61 passed. |
| 62, 63 | [Admission did not shrink as rounds slowed](bugs/slow-rounds-leave-changes-unknown.md). | With the first cause gone, 14,417 changes of the flood still ended unknown. |
| 40, 54, 64, 65 | [A replica that was cut off held an edit for 2 s](bugs/cut-off-replica-holds-an-update.md). | Many slow edits ended at exactly 2.01 s, and some were saved after over 3 s, while the proxies of run 65 stalled for 0.03 s at most. |

The nodes' logs of runs 21 to 46 were not at hand, so those runs are matched to these causes by their symptoms. Two failures stand:

- In run 79 the nodes saved about 250 changes a second. Of the opening burst 3,912 ended unknown, and two replies took 11.5 s. A [turnstile](overload.md#a-turnstile-before-the-parser) has since mended that.
- In one window of run 87, 36 of 152 edits took over 2 s, and up to 2.6 s. Tasks on the machine were then waiting for the disk about 40% of the time. The worst window of run 64 fell in such a stall too. No run had the stall alone.

Run 80 was within its limits, but one edit took 3.95 s to be refused while a site was frozen.

The recorder changed too:

| Change | Why |
|---|---|
| Each recorder runs in its own Unix session, floods run apart, and other runs go five at a time. | Linux shared the CPU out by session, so eight runs' proxies together had the weight of one witness. They had stalled for up to 8 s at a load of 230. Since, they have stalled for under 0.5 s, with floods at loads up to 122. |
| The liar serves `/log/` while it must cosign. | Run 48. |
| A third round is dropped at only one point of the scene for lost rounds. | It was also dropped where progress is promised whatever arrives late. |
| Every request must have an outcome in 10 s, and every write of the library in its 15 s and half a second. | The limit was 11 s, and batches and the library had none. |
| The burst that measures what is carried is judged too. | In run 63 about 800 of its changes ended unknown, unseen. |
| A flood is at least twice what 0.10.0 carried. | The fixes refuse that burst sooner, which lowered the measured rate. A flood of run 77 was only 1.2 times what it saved. |
| `watch`, holds and enquiries are judged. | They had no check here. Of 45 spoiled records of run 66, one was at first missed, since a change to the recorder had left it unspoiled. Once that was mended, all were caught. |

## The drill's faults at release 0.9.0

| Kinds | What happens | Test |
|---|---|---|
| `kill`, `pause`, `restart`, `restart-all` | Replicas, mirrors and witnesses, half of the time with the leader. | `TestCrashesLoseNothing` |
| `two-down` | The leader and another replica stay down through the next faults. | the same |
| `quorum-loss`, `mirror-loss` | One cosigner too many is killed, paused or cut off. | the same |
| `partition`, `one-way`, `cut-leader`, `slow-links` | Proxies hold bytes back and deliver them late. A cut-off leader still reaches clients and cosigners. | `TestPartitionsNeverForkTheLog` |
| `resets` | Connections between replicas are reset about twice a second. Mostly only the caller hears of it, and what it last wrote arrives later. | `TestBrokenConnectionsLogNothingThatWasRefused` |
| `resets-without-quorum` | The same through eight seconds without a quorum. Refusals must stay quick, and most of the held-up requests arrive once writes have resumed. | the same |
| `long-mirror-loss`, `three-down` | Eight seconds without a quorum of mirrors, or with three followers killed, and nothing else wrong. | `TestReadsGoOnWithoutMirrorsOrAMajority` |
| `distant-restart` | With round trips of 250 ms between replicas and to mirrors, all replicas are killed and started together. A new change must be saved within 15 s. | `TestDistantReplicasResumeWritesAfterARestart` |
| `narrow-links`, `narrow-clients` | Every link between nodes carries 40 Mbit/s, or each call of a client 4 Mbit/s. A sale with 4 MB of evidence must be saved, and the evidence read back, within 3 minutes each. | `TestALargeDocumentCrossesNarrowLinks` |
| `slow-witnesses` | No quorum is left without a witness that answers after 6 s. Four sales in turn must be saved, each within 3 minutes. The leader learns the pace from two rounds, so no replica may refuse either of the last two, even once. | `TestSlowWitnessesOnlySlowWrites` |
| `slow-mirrors` | The same with six sales, and two mirrors that make rounds take 1.4 and 3.5 s by turns. | `TestSlowMirrorsOnlySlowWrites` |
| `restart-among-slow-witnesses` | With those slow witnesses, two replicas are killed, and a third and two mirrors restart. A sale must be saved within 3 minutes. | `TestNodesRestartAmongSlowWitnesses` |
| `slow-leader` | Each `fsync` of the leader takes 450 ms, by `strace`. Then the leader is cut off from the witnesses. From 3 s after each, the p99 of updates must be under 2 s. | `TestLimpingLeaderHandsOver` |
| `site-loss` | The leader, the next replica, a mirror and a third of the witnesses freeze for 3 s and wake. Then such a site loses its power and starts again. | `TestASiteThatIsLostAndReturnsLosesNothing` |
| `broken-handover` | The leader is cut off from the witnesses. About when it hands over, it or two followers are killed, paused or cut off. Writes must resume before anything is mended. | `TestABrokenHandoverLosesNothing` |
| `leader-dies`, `leader-dies-each-step` | At one of 11 points in a round, from "sealed, and sent to no follower" to "saved, and no client told". | `TestLeaderDyingMidRoundLeavesOneBranch` |
| `leader-dies-escrowed` | At 3 more points, between an escrowed note and a saved one. | `TestLeaderDyingAfterTheEscrowLeavesOneBranch` |
| `empty-disk`, `old-disk`, `torn-write`, `flipped-bit` | On any file of up to two replicas and of the tolerated cosigners. | `TestDamagedDisksAreRepaired` |
| `most-disks-lost` | Three to five replicas return empty or old. | the same |
| `lost-round` | Of the three replicas that hold a committed round, the leader is paused, one is cut off and one is wiped. Its calls to the witnesses arrive late. A checkpoint that it first asks for while cut off from them must last only if a witness signs it. | the same |
| `old-raft-logs` | After 1,200 commands, three replicas go on with empty disks. Then the other two return, with far longer Raft logs. | `TestReplicasWithLongOldLogsRejoin` |
| `full-disk`, `failed-fsync` | A file size limit of 0, or `EIO` from `strace`. Each is skipped, with a message, where it is not permitted. | `TestFailingDisksAcknowledgeNothing` |
| `bad-witnesses` | The tolerated number are slow, hang, send garbage or 64 MiB, sign badly, or lie about their history. | `TestLiesAreRejected` |
| `hostile-replica` | Stale answers; a fork with the log key's and every liar's signature; wrong proofs and false receipts. | the same |
| `wrong-clocks` | The tolerated number of witnesses are an hour ahead or behind. No answer may be dated in the future. | `TestWrongClocksDoNotDateAnAnswer` |
| `replace-replica`, `rotate-log-key`, `change-witness` | The operators' commands. An epoch change may lose its leader or be killed, and is run again. | `TestUpkeepUnderLoadLeavesTheClusterRunning` |
| `upkeep-among-liars` | The log key is rotated while the tolerated witnesses report a stale, phantom or forked history, and a mirror is down. | `TestLiarsMoveNoNewEpochsHead` |
| `recovery-on-workers` | A recovery on four workers, of which one is killed and one frozen as the replay begins. The same liars sign with the stolen log key. It must complete in one run, with no ruling. | the same |
| `recovery-mid-round` | The liars sign a fork, and the fence falls while a round is one witness short of its quorum. It must complete in one run too. | `TestAnOpenRoundAmongLiarsNeedsNoRuling` |
| `recovery-unmirrored` | The fence falls while a round is one witness short of its quorum, and at no mirror. That round must be left out. | `TestARecoveryLeavesOutARoundThatNoQuorumAndNoMirrorSaw` |
| Those two, with `--old-kind` | Only `recovery-mid-round` may be refused. The refusal must then mark a cut, which must lose nothing saved. | `TestAnOpenRoundOfTheOldKindLosesNothing` |
| `fence-in-vote`, `fence-in-escrow`, `fence-in-cosign` | Among liars with the log key, the fence falls while a round is one vote short, at one mirror, or cosigned by too few witnesses. The recovery must complete in one run, with no cut. | `TestAFenceInsideAnyStepNeedsNoCut` |
| `recovery-split-votes`, `upkeep-split-votes` | The log key leads each half of the witnesses through 20 rounds whose entries nobody keeps. A recovery, or an upkeep, must resume writes with no cut. | `TestSplitVotesNeedNoCut` |
| `recovery-lying-mirror` | Two mirrors save rounds that the third misses, and one of them then goes back to an old disk. The replicas die, and the recovery gets none of their disks. | `TestAMirrorThatDeniesWhatItSignedLosesNothing` |
| `follower-kill`, `follower-pause`, `follower-empty-disk`, `follower-old-disk`, `follower-torn-write`, `follower-flipped-bit` | Any number of the followers, which `--followers N` adds. Clients read through them, and none of their answers may be from between a forgery and its recovery. | `TestFollowersKeepThePromisesThroughTheirOwnFaultsAndNewEpochs` |
| `--upgrade-from` | Before any other fault, each node is stopped or killed, and started with this release. The leader is killed after each replica. The newest rules must be refused until the last replica, and then adopted. An upkeep must keep the old kind of epoch until the last replica and mirror, and take the new kind after the last node. | `TestRollingRestartAndNewRulesLoseNothing` and `TestOneUpkeepUnderLoadTakesTheNewKind`, with one release |
| `long-quorum-loss` | Eight seconds without a quorum, and nothing else wrong. | `TestCheckerCatchesEachBrokenPromise` |
| `recovery` | Forged sales are cosigned and the load resells them. `cadastre recover` runs with too few witnesses, is killed, and resumes with a bare quorum. | the same |

Links between replicas are encrypted, so the three points of a round that lie inside Raft are told by the size of a message.

## The drill's load and checker at release 0.14.0

### The load

Thirteen clients send lookups, edits and sales, at a rate that swings sixteenfold. They also send rival sales of one block to different replicas at once, earlier changes again, and badly signed ones.
The client library would hide a bad reply by asking another replica, so a proxy records each replica's own replies too.

### The check

The checker, `internal/drill/promises`, shares the parsers, the trust chain and the state-proof
verifier with the product. It counts cosignatures, hashes the log and replays changes by itself.

## What the checker demands, at release 0.14.0

| | What it demands of a record |
|---|---|
| P1 | Each receipt has both quorums and proves the very bytes that were sent, at that index of the final log. Every replica and mirror gives back that log and each sale's evidence. Records read as the log says. No witness or mirror cosigns while its disk fails. |
| P2 | Each answer's proof holds under the final log's seal at its checkpoint. A client's checkpoints never fall, across restarts too. Every checkpoint that a leader showed a cosigner, or an honest witness kept, is on the final log. The drill does not cause the [lost rounds](../internal/node/replica/doc.go) that are not. |
| P3 | Answers after a recovery match a replay without the forgeries and what hung on them. The quarantine is exactly what that replay skips, and a later receipt says "set aside" for exactly those. Nothing is logged that no client sent, or that lacks a party's signature. |
| P4 | Nothing new is acknowledged, and no recovery completes, without a quorum of witnesses; in the long outages, of mirrors or replicas too. If nothing else is wrong, every read succeeds, and from 5 s on each new change is refused within 2 s. Every answer is dated by the 25th newest good cosignature of a witness. |
| P5 | Each logged transfer's seller held all of it. Each answer gives each number one holder, the log's. |
| Outcomes | No change is logged twice, or logged after only refusals, even if a later resend is told "saved". An order is [another change](../docs/api.md#writes) than a contact's copy of it. No saved change is later refused for good. Nothing in the log was ever called `final`, or refused by a client that was in doubt about it. |
| Progress | Within a minute of the faults' end, a new change is saved and every node is ready and caught up. Every honest witness cosigns the last checkpoint. No node exits unless its disk is failing. |
