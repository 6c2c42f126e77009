# Drilling open rounds, and the change of kind

## Problem

In all sixteen generated attacks of release 0.7.0 the head was a fully cosigned note. So no rehearsal could tell a right
rule for a head from a wrong one. Under load, only two faults met an open round, and no mirror ever lied.

## Decisions

**A generated ending has one right head, whoever answers first.** The first idea for `fence-in-cosign` was an escrowed tail
that a few witnesses had cosigned. That round may rightly be in or out, depending on which 25 answer first, so the expected
state would have had to follow the recovery's choice. Instead the generated log's own last round is the open one, and
16 witnesses have cosigned it: every 25 answers include one. The free choice is left to the faults under load, whose checker judges by the final log.

**Every phantom comes with a hidden note.** With the last note in place, a blind cut at the newest note is right by luck. With it hidden, that
cut loses a saved round. In `split-votes` of the old kind, the refusal offered sizes 4,730 and 4,733, and marked the second, which was the planted head.

**A lying mirror is a real one on another disk.** To a recovery, a mirror that denies what it signed looks the same whether it runs other code or
has gone back. So the drill needs no second implementation of a mirror. It does not show a mirror that sends bad replies under load.

**Steps are still told from outside.** The proxies read the advance call. The first escrowed note of a larger log marks the third step, and the
quotas that stop a dying leader now also hold back every replica while the fence falls.

**The checker no longer asks whether answers exclude an escrowed head.** Nine junk answers and sixteen laggards can seem to. It counts
the mirrors' cosignatures on the record's escrowed note instead.

## Results

All on one 32-core machine that other tests shared, at load averages of 30 to 150. Each run was made once, by a model that had written none of the round or the rule for a head.
No run found a fault in the product.

| `bench recover`, with 4,000 to 60,000 changes | Commit | Runs | Wrong verdicts |
|---|---|---|---|
| All 23 attacks, new kind, seed 7 | d9474d9f | 23 | 0 |
| The same on three workers, seed 8 | d9474d9f | 23 | 0 |
| The four open rounds of the old kind on three workers, two of them by the marked cut | d9474d9f | 4 | 0 |
| All 16 attacks as the generator of 0.7.0 wrote them | cf72fb45 | 16 | 0 |
| The open rounds after an audit, and five of them from the mirrors alone | cf72fb45 | 12 | 0 |

With `--old-kind`, the generator's copies of `standard` and `lying-witnesses` were byte for byte those of 0.7.0, at e3eaca2e.

| `cadastre-drill faults` | Witnesses | Operations | Saved | Refused | Unknown | Violations |
|---|---|---|---|---|---|---|
| Each of the 53 kinds, new kind, seed 101, at d9474d9f | 16 | 100,603 | 16,144 | 18,805 | 7,965 | 0 |
| The seven new kinds, two or three times each, up to epoch 15, seed 5 | 8 | 12,846 | 2,337 | 2,745 | 155 | 0 |
| Upgraded from 0.7.0, seed 1, then a slow leader and slow mirrors | 40 | 18,358 | 5,007 | 2,000 | 768 | 0 |
| Upgraded from 0.7.0, seed 2 | 40 | 8,515 | 2,464 | 875 | 85 | 0 |
| Upgraded from 0.7.0, seed 3 | 16 | 8,256 | 2,356 | 1,027 | 67 | 0 |

The load sends many changes that must be refused. In each upgrade, the released programs founded the registry and ran every node at first. The nodes were then
upgraded one at a time under load, and the leader was killed after each replica. An upkeep before the last replica, and one before
the last mirror, kept the old kind. The first upkeep after the last node took the new kind.

A registry whose witnesses and mirrors all still ran 0.7.0 was also robbed and recovered. The record was of version 1, and all 40 verdicts were right.

In the old kind, `recovery-mid-round` was refused in each of its runs, and took the marked cut, which lost nothing. Release 0.7.0 had needed no ruling there.

Slow cosigners cost more than they did, since a round has more trips. With a quorum that needs a witness 6 s away, a sale took 24 s.
With mirrors that answer after 0.7 and 1.75 s by turns, it took 5.5 to 6.2 s.

## A starved drill resumes slowly

With two drills in one process on two processors, at load averages of 150 to 190, the first change after a recovery once took 50 s of the 60 allowed, and 15 to 27 s in other runs.
Both drills resumed within 0.2 s of each other each time, while other clusters on the machine went on. The process got about two thirds of a core, and held up to 9,253 descriptors, where
a replica held about 100. A dump of its goroutines showed the load's own calls, which had piled up in the outage, inside the drill's proxies. So the drill is the likely cause, and that is not proven.
With one drill to a process, twelve runs resumed in 0.8 to 3.0 s. Nothing was changed.
