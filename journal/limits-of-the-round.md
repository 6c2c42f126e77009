# Three limits of the round

Each breaks a promise, and stays a known issue. This says what a cure would take. No message of the round changed, and no rule of a witness or a mirror.

## A round that is lost with all its copies

More witnesses have voted for a round R than a quorum can spare. Every replica and both mirrors that stored R have gone back to earlier disks. To go on, an honest witness must vote for a rival.

Take a second run. It is the same at every witness and at mirror C. But the intruder has the log key and mirror A. Mirror B is honest and slow: R's votes are on their way to it, and A has cosigned R in secret.
The leader and A say that R is lost, and C has never seen it. If the witnesses give up their votes, A and C escrow the rival, and then A and B escrow R. Honest witnesses can then be split between two escrowed notes,
and the rule for a recovery's head, which takes escrowed notes for one chain, has no answer. So a release needs B's word as well. And B must keep that word through a restart, since R's votes stay good for ever.

| Release on | Result |
|---|---|
| The leader's word: a later term | The simulation forks at seed 0. `TestTheSimulationFindsAFaultyRule` keeps it. |
| Pledges of two mirrors | [70 forks in 1,012 schedules](copy-first.md#copies-or-pledges) |
| Pledges of all three | None there. It needs a new signed statement, a new stored one, and every mirror upgraded. |
| The mirrors' statuses, which exist | They bind nobody: B may cosign R a moment later. |
| A mirror's cosignature of the rival, as its pledge | The first to give one escrows the rival with the liar, before the other has pledged. |

So the statements that exist cannot end the stop safely. Even three pledges rest on mirrors that keep their disks, and this fault is that two have not: B may have cosigned R, and forgotten it.
An upkeep is the release that works, since its fence ends R's votes. The refusal now names it.

## Witnesses that turn slow

Until its first answer, a witness that takes 6 s looks like one that hangs. Whatever the wait before a refusal, a slower witness passes it. So only the time after that answer could be mended.

The leader now goes by each cosigner's last answer. These are single runs of 30 changes, one a second.

| Refused, unknown at 8 s, saved | 0.19.0 | By whole tries | A mirror's two steps are timed apart |
|---|---|---|---|
| Half of 8 witnesses take 6 s | 29, 1, 0 | 6, 7, 17 | 6, 7, 17 |
| Two mirrors take 3 s | 23, 1, 6 | 6, 0, 24 | 3, 1, 26 |
| Two mirrors take 6 s | 29, 1, 0 | 28, 1, 1 | 6, 7, 17 |

[An earlier try](bugs/slow-witnesses-refuse-a-second-round.md) failed because the leader resigned at 5 s, and its successor had heard nothing. One that has had a quorum now stays for 8 s.

A first wait of 6.5 s would pass the find, and was not built. Every outage of hung witnesses would then hold its first changes for 6.5 s and not 2. And the drill demands a refusal by the seventh second of an outage,
while an idle leader first asks 2 s into it, and so hears witnesses like these in the eighth.

## A lost leader among far mirrors

With witnesses and mirrors both a trip T = 250 ms away, the slowest update pays these.

| Part | Trips | Why it is there |
|---|---|---|
| The copy | 1 | Without it, [old disks in mid-round stop writes](copy-first.md). |
| The votes, the escrow and the cosignatures | 3 | Each is checked by the party of [the next](vote-escrow-cosign.md). |
| The wait for a seal | 2 | The next round is sealed at the last one's votes. |
| The replies that die with the leader | 1 to 1.5 | |

That is 1.75 to 1.88 s in flight. Two commits among replicas 20 ms apart, 10 ms of signatures a step, and at least 90 ms to notice the silence make it 1.95 to 2.08, before any load.

Only the wait for a seal can shrink, and these are sums, not runs.

| Open rounds | The wait | The floor | With the 0.18 to 0.3 s by which runs have passed their floor |
|---|---|---|---|
| 2 | 2 trips | 1.95 to 2.08 s | 2.1 to 2.4 |
| 3 | 1.33 | 1.78 to 1.91 | 2.0 to 2.2 |
| 4 | 1 | 1.70 to 1.83 | 1.9 to 2.1 |

So even four open rounds would not keep the slowest under 2 s for sure. They would put a second round without votes on the line, which the rules for lost rounds and the leaders of earlier releases do not expect. It was not built.

The recorder lost the leader's site [in four ways](../docs/figures.md#the-loss-of-a-site), at both distances, with all eight side by side on 32 quiet cores. The builds ran three times, in turn.

| The slowest saved edit of each of 36 losses | Median | Worst of each run | Over 2 s |
|---|---|---|---|
| Mirrors 100 ms away, 0.19.0 | 1.44 s | 1.78, 1.77, 1.73 | 0 |
| Mirrors 100 ms away, 932548bc | 1.47 s | 1.76, 1.66, 1.68 | 0 |
| Mirrors 250 ms away, 0.19.0 | 1.97 s | 3.12, 2.79, 2.24 | 17 |
| Mirrors 250 ms away, 932548bc | 1.98 s | 2.78, 2.66, 2.84 | 16 |

The losses past 2.5 s were all cuts that hold packets back, or freezes. They are two or three trips above the count, and were not traced. So the count does not explain all of the miss.

An edit that is not saved can still wait 5 s for a frozen replica. The stand-in refuses it, as when a later edit has overtaken it, but only for its own request. The frozen replica may have had it saved, and only that one can say
that it did not. To answer sooner would turn each such refusal, and some receipts, into an unknown outcome, which `TestStandInsRefusalWaitsForTheFirstRequest` forbids.
