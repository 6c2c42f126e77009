# The checks of the promises for 0.16.0

A model that wrote none of the checked code, but for two small fixes below, ran [the recorder](../recorder/README.md) with 5 replicas and 3 mirrors.
The machine had 32 cores and was shared, with a load between 110 and 370. These are all the runs.

## What is promised

| Promise | Checked |
|---|---|
| P1 to P5, Outcomes, Watching, Following, Routes and Progress | In every run, as far as its faults reach |
| Writes take under 2 s while witnesses are down, slow or lying | `bad-witnesses`, `site` |
| New: writes resume unaided when every replica returns on an old disk in mid-round | `all-old-mid-round` |
| New: a sitting stops no write, and a quorum's sittings in turn leave a vouched base | `sitting`, `sitting-storm` |
| New: a sitting reports a forgery. A check starts from the newest base that the ruling does not reach, and comes to the operator's roots. | `sat-robbery`, `sat-recovery` |
| Nodes upgrade one at a time, and a delivered seed survives failing disks | `upgrade`, `upgrade-storm`, `delivered-recovery` |
| A limping leader hands over | [With the drill](#the-limping-leader) |
| Orders that were held back, and the brief's scale | No |

## The runs

After `make build`, each is `PATH=$PWD/bin:$PATH recorder/run -port 24000 -witnesses 40 -reads 60 -updates 30` and the flags below. `OLD14` and `OLD15` hold those releases' programs.
Runs a to d were on 9ef3683f, and e and f on 585a367f. Runs g to j were on 7116e57a with the fix 1e31b7b7.

| Run | Flags | Operations | Violations |
|---|---|---|---|
| a | `-faults sitting,upkeep,sat-recovery,all-old-mid-round,sitting-storm,sat-robbery,sitting` | 24,501 | **4** |
| b | `-faults all-old-mid-round,storm,all-old-mid-round,bad-witnesses,lying-mirror,leader-mid-step,disk-storm,all-old-mid-round,no-mirrors,no-witnesses` | 18,397 | 0 |
| c | `-from OLD14 -faults upgrade-storm,all-old-mid-round,sitting,sat-recovery` | 18,183 | 0 |
| d | `-from OLD15 -faults upgrade-storm,sitting,sat-robbery,upkeep-mid-round,all-old-mid-round` | 21,866 | 0 |
| e | `-duration 4m -seed 1616`, which dealt 19 episodes | 136,885 | 0 |
| f | `-wild -far 250ms -far-mirrors 100ms -faults all-old-mid-round,disk-storm,leader-mid-step,all-old-mid-round,disk-storm,hold-storm,all-old-mid-round,disk-storm,hold` | 22,589 | 0 |
| g | `-faults sitting,upkeep,storm,all-old-mid-round,bad-witnesses,lying-mirror,sitting-storm,sat-robbery,sitting,sat-recovery` | 21,015 | 0 |
| h | `-staff -faults sitting,upkeep-storm,sat-robbery,delivered-recovery,all-old-mid-round,sitting,delivered-recovery` | 18,775 | 0 |
| i | `-from OLD15 -faults upgrade,all-old-mid-round,sitting,upkeep,sat-recovery` | 12,226 | 0 |
| j | Under `unshare -m`: `-witnesses 7 -power -faults power,all-old-mid-round,sitting,power,replies,sick,sat-recovery,power-upkeep,replies,all-old-mid-round` | 15,772 | 0 |

The four in run a were mistakes in the new episodes. One demanded that followers catch up during a robbery, where they must stop at the forgery.
Three demanded a sitting's alarm just after the recovery, where status 0 is right. Both demands were corrected before run c.

No run had stock witnesses, wrong clocks, TLS, custody, a cut, a hole or a log with segments. The statuses of audits during h were not judged. The new checks have no doctored records.

## A lost leader among far mirrors

0.15.0 had an expected-failure test with witnesses and mirrors both 250 ms away. It was removed when the case with mirrors at 100 ms was mended, so its scene was run again, on 8 cores at high priority:

```sh
SLOW=1 recorder/run -witnesses 40 -far 250ms -far-mirrors 250ms -followers 0 -setters 0 -updates 100 -reads 20 -whose leader -faults site,site,site,site,site,site
```

| The slowest saved edit of a loss | Violations in each run | Losses over 2 s | Median | Worst |
|---|---|---|---|---|
| 0.15.0 | 3, 1, 0 | 4 of 18 | 1.85 s | 2.22 s |
| 9ef3683f once and 585a367f twice, in turn with that | 5, 3, 6 | 15 of 18 | 2.27 s | 2.70 s |
| With 1e31b7b7 | 2, 4 | 7 of 12 | 2.10 s | 2.52 s |
| The same with `-far-mirrors 100ms -apart 20ms` | 0 | 0 of 6 | 1.54 s | 1.69 s |

All violations were `slow-writes`, as were the two of a traced run with 7 witnesses and four losses. **So that bug is still open, and the copy made it worse.**
A change whose round is voted but not yet saved, with the next not yet stored, waits seven trips and a half. `TestKnownIssueUpdatesPassTwoSecondsAmongFarMirrors` sets that up.
It holds each call for its trip, so it needs no quiet machine. With trips of 150 ms it passes.

The trace showed two more trips after a mirror's restart. Followers kept its old challenge for up to 20 s, so a new leader's documents were refused once, and the votes now wait for those. The first trip now renews it.

A refused edit that waits for a frozen replica is no bug: the first request may yet be saved, and `TestStandInsRefusalWaitsForTheFirstRequest` demands the wait. The brief's 2 s is for faults of witnesses.

The test that replaced the one for a voted round with no copy is stricter than it, since it wipes every replica and cannot skip. It fails if the votes do not wait for a copy, and if the leader names no rival.
It has one mirror, so a lying one is left to the simulation and the tally's scenarios. The old scene remains as `TestLostRoundWithAQuorumOfVotesWaitsForItsHolderOrAnUpkeep`.

## The limping leader

`TestLimpingLeaderHandsOver` failed once on an earlier build, and its output was not at hand. Its scene is `cadastre-drill faults --witnesses 8 --seed 12 --rate 40 --only slow-leader --duration 1ms`. Both builds ran side by side.

| | 0.15.0 | This release |
|---|---|---|
| Failures at a load of 110 to 140 | 0 of 12 | 0 of 12 |
| As the load rose to 270 | 2 of 6 | 5 of 6 |
| On 8 cores at high priority, five at once | 0 of 20 | 0 of 30 |
| There, the p99's median and worst, where 2 s is allowed | 0.83 and 1.03 s | 0.84 and 1.16 s |

In all seven failures, the slowest lookup also took 0.9 to 2.3 s, and lookups wait for no round. Two separate clusters failed in the same three seconds, each well after a handover that had taken 1 s.
So those failures are the machine's stalls. A round's extra trip may make them likelier, and six pairs cannot tell. `make test-all` runs this test alone. Nothing was changed for it.

Is there a livelock under starvation? Nine pairs of drills, one of each build, killed nodes on shared cores that other work also used. Four pairs passed, in which 0.15.0 saved 2,245 changes and this release 2,232.
The other five were starved harder, and no drill of either build got past its setup and first calm in 170 s. No difference showed.

## The round, read as an adversary

| Lead | Finding |
|---|---|
| A stranger's upload waits 200 ms for its checkpoint | **A bug, never released.** It kept one of its address's four turns meanwhile. By count, 30 at once behind the leader's proxy would hold each copy up for 1.3 s. Now only signed uploads wait (585a367f). |
| A stolen log key names a rival | It cuts only what that mirror has not cosigned or seen witnessed. An escrowed note has an honest signer, so no cut is forced. The signature covers the query. It can use up the 64 branches, after which a cut needs votes, as before. |
| A deposed leader's late `/rewind`, which has no term | It can displace a round that is not cosigned, if its own checkpoint is still pending there. The true leader's votes put that back. Writes would stop only if every replica also lost its disk just then. |
| A lying mirror claims a copy, or forges an escrow | A claim needs a second mirror, and an escrow is verified. A mirror that declines counts as fed, so with a liar, a new leader's first round after a lost one can still go without a copy. |
| A follower wrongly thinks the leader silent | Its calls have no term and no proof, so they move no witness, and it only reads from mirrors. They cost a signature or two at each witness. |

Only the first was reproduced. The others rest on reading.

## The old scripts

At a1820d77, under a load of about 130, 144 of the 165 scripts of the bugs in 0.11.0 passed. The same 19 as [for 0.15.0](cost-of-0.15.md#the-main-job-and-the-old-scripts) cannot set their scenes up. Two others, which limit an update to 2 s, failed there: the loss of a site, with 2 late updates in 17,300 operations, and a leader's clean stop, with 1 in 11,867. The latter passed when it was run again on a quieter machine.

## After the last fixes

At 39b54075 the recorder ran `sitting,upkeep,storm,all-old-mid-round,bad-witnesses,lying-mirror,sitting-storm,sat-robbery,sitting,sat-recovery` with 40 witnesses: 0 violations in 16,415 operations.
`bench recover` ran on each of the 26 attacks, at 100,000 changes, with no workers and with two. None of the 52 runs had a wrong verdict.

The fault tests failed once, eleven of them together, at 7c35eb2f under a load of 300 to 430. Every failure was a timeout. They passed at fc3e7ec7 under a load of 50.
