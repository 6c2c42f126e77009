# Which limits of 0.18.0 were bugs

## The problem

Fifteen known issues of 0.14.0 [became limits](known-issues-of-0.14.md) with no fix, and tests then demanded the wrong behaviour. P4 and Progress gained exceptions to fit them. Other faults were admitted only in a last paragraph of some journal entry. So the list of known issues looked short, and was not true.

## The rule

A row stays in [limits](../docs/limits.md) only if it follows from the threat model, or breaks no promise. Anything else is a known issue, even where no fix seems possible. A test that demanded such a bug keeps its checks of safety, and its demand becomes a test that skips. A miss of speed at full size has a benchmark's command in place of a test.

Most of these tests show a bug's cause in a few seconds, and not its whole scene on real programs. A test that only skips proves little: the monitor's first version skipped because its source could not be opened at all. So the monitor's and the document's were also run on a quick link, where they pass, and the others' reasons for skipping were read.

## Open, with a test

| Bug | Entry |
|---|---|
| A lost round stops writes | [core-lost-round-stops-writes-for-good](bugs/core-lost-round-stops-writes-for-good.md) |
| Witnesses that turn slow get writes refused | [core-slow-witnesses-get-writes-refused](bugs/core-slow-witnesses-get-writes-refused.md) |
| Updates pass 2 s when a leader is lost | [core-lost-leader-passes-two-seconds](bugs/core-lost-leader-passes-two-seconds.md) |
| Reads stop in an outage | [The last replica](bugs/core-last-replica-refuses-reads-in-an-outage.md), [a lone one](bugs/lone-replica-answers-no-rdap.md), [a newly seeded one](bugs/client-returning-reader-needs-a-mirror.md), [a follower that starts](bugs/core-starting-follower-is-silent-in-an-outage.md), [filters](bugs/cut-off-follower-gives-old-filters.md) |
| A deadline throws progress away | [A replica](bugs/limits-far-replica-never-catches-up.md), [a follower](bugs/limits-far-follower-never-serves-again.md), [the monitor](bugs/limits-monitor-cries-intrusion-at-a-backlog.md), [a document](bugs/limits-large-document-never-crosses-a-slow-link.md), [a worker](bugs/busy-worker-is-taken-for-cut-off.md) |
| One source holds up an audit | [A silent one](bugs/cases-audit-waits-for-one-silent-mirror.md), [one that trickles](bugs/trickling-source-holds-up-a-scan.md) |
| A check signs a second record | [check-signs-before-a-slow-witness-shows-a-rival](bugs/check-signs-before-a-slow-witness-shows-a-rival.md) |
| Needless refusals | [Drafted edits](bugs/merge-drafted-edit-revives-an-assignment.md), [a set's rerun](bugs/rerun-of-a-set-addition-fails-after-any-removal.md), [a pause](bugs/cluster-far-mirrors-fail-a-pause.md), [a lowered demand](bugs/signing-sound-copy-is-called-undersigned.md) |

## Open, with a benchmark

None of these was run again. The figures are those of the entries that are linked.

| Miss | Measured |
|---|---|
| The hour needs a base that the ruling does not reach | Otherwise a trustee reads all 65 GB: 87 minutes at 100 Mbit/s and [nine hours](bases.md) at 15, by arithmetic. |
| A signer who vanishes after the fence | Writes stopped for [400 s](where-the-time-goes.md#a-signer-vanishes) at full size. |
| An operator with no room for the log crashes after the fence | Writes stopped for [99 s](separate-machines.md#what-is-left), against an aim of 60, and 38 went to downloading again. Later runs had 16 and 25 s, but not that crash. |
| A leader far from members and witnesses | Updates' p99 was [2.6 s](separate-machines.md). |
| A frozen replica | An edit that is not saved [waits 5 s](figures-0.18.md) for its outcome. |
| 1,000 witnesses on 8 cores | One of [three runs](figures-0.18.md#what-the-manual-gave-up-to-0190) refused 143 updates, for a reason that was not kept. |
| 1,000 members list their pasts in 8 minutes | [998 did](figures.md#many-members-in-0170) on 0.17.0, and the other two had filled their links. One run during the work on 0.18.0 had only 803. Its cause is unknown, and the run was not repeated. |

## Fixed

| Was admitted | Shown by |
|---|---|
| A new leader lets a key overwrite a colleague's unseen change | Rules 7 keep that write in the state: `TestANewLeaderKnowsOfAnOverlookedWrite`. A model tester's three scenes on real programs were all refused. |
| `watch` does not mark a purchase with no registrar, a change that is logged again, or a country that is a claim | `TestAPurchaseThatNoRegistrarApprovedIsToConfirm`, `TestAnEditThatIsLoggedAgainIsToConfirm`, `TestACountryIsToConfirmOnlyWhereAStoredStatusMakesItAFact` |
| A watch from an index takes today's routing threshold | `TestAWatchFromAnIndexJudgesByTheDemandOfItsOwnEntry`. Only a position in an old form, from before they held the threshold, still does, once. |
| A lookup goes behind an event whose round has no seal | `TestNoLookupGoesBackBehindAnEventOfARoundWithNoSeal` |
| `record sync --prune` deletes before it creates | A row now goes before the deletion that it overlaps. A model tester placed a hold after the first request, and the customer kept a record. `TestARowThatCrossesPrunedRecordsIsRefusedAndSparesThem` has the rows that cannot. |
| A newly seeded replica keeps members waiting for their pasts | `TestTheMirrorsStandInForAReplicaThatLacksTheLogAndNoneIsBelievedAlone` |
| Lost documents cannot be given up | An order that erases one does so. A model tester then saw the replica complete, and an audit exit 0. The manual now says this. |
| After a cut, `verify` cannot tell that an early receipt stands | [listed-cut-leaves-early-receipts-undecided](bugs/listed-cut-leaves-early-receipts-undecided.md). Where the certificate still cannot prove it, `verify` says so. |
| One silent witness adds 20 s to a trustee's check | [Removed](frozen-cosigners.md), at the cost of the rival above. |
| A killed check pulls 1.36 logs | [Stopovers](stopovers.md). It pulls 1.00 at 20 million changes. |
| `watch --whole-log` pulls 23% too much | [a-slow-watch-fetches-its-chunks-twice](bugs/a-slow-watch-fetches-its-chunks-twice.md) |
| Among 1,000 witnesses the p99 reaches 2 s on 32 cores | It is [0.5 to 0.6 s](figures-0.18.md#what-the-manual-gave-up-to-0190). |

## No bug

| Was admitted | Why |
|---|---|
| An intruder can make a watch flag your own keys | The watch believes no list of contacts that the log does not bear out, since replicas serve forgeries. It errs towards a mark. |
| `watch` does not mark a record that is past a limit | It prints the change, which the holder's own keys signed. Only the log key can log it, and an audit lists it as irregular. |
| A follower that has lost its floor, and hears no witness, may serve an older checkpoint than before | A client with a memory refuses it, which is what P2 promises. One that has seen nothing newer can be shown an old answer by any node. |
| A sync's mistaken step is saved before it is corrected, or arrives after `--afresh` | The member signed and sent it, and a signed change can be logged late. Nothing is sent again that the present file could not put right: `TestASyncSendsNoEarlierStepThatItsFileCannotPutRight`. |
| A newly seeded replica that reaches no mirror refuses `history` | It has not got those entries, and reaches no copy. |
| In an overload a light client gets `busy` | Only once it would wait half a second for its turn: `TestALightAddressIsRefusedOnlyOnceTurnsComeTooSlowly`. Floods from many addresses need filtering upstream. |
| `reconcile` stops if a file's newest object was deleted | That file can be byte for byte an old dump, so only the operator knows. `--accept-loss newer-rows` goes on. |

## Two leads that do not grow

On a log of about 20 MB, a killed check had pulled half as much again, and so had one beside a mirror that flips a byte in each large reply. The guess was that only the chunks under way are lost. To test it, the fetching of a waiting check ran in one process against three mirrors, once for each figure.

| Bytes pulled | Honest mirrors | Killed halfway | One mirror flips bytes |
|---|---|---|---|
| 6 chunks | 2.22 MB | 2.22 | 2.95 |
| 24 chunks | 8.80 MB | 9.51 | 9.56 |

Each costs at most two chunks, whatever the log's length. A chunk proves itself only whole, so neither is a known issue. Why four parties once asked such a mirror hundreds of times was not found, and this run made only one pass.
