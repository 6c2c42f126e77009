# Simulating the rules of evidence

## Problem

Hand-picked cases found that upkeep, give-ups and recomputed quarantines could each lose saved data. More such cases
were likely, and each takes seconds on real processes.

## What is real in it

| Real | Modelled |
|---|---|
| `head.Find`, its options and `Settle`, over a real `stitch.Pool` | Signatures, which are taken as unforgeable |
| `tail.Of`, `Epoch.ProveHead` and `CheckHead` | The steps that join these calls in an audit or an upkeep, and the search of retained checkpoints |
| `gate.Request.Extends`, and a mirror's `proof.Notes` | A witness that restarts keeps its disk, so it is only starved meanwhile |
| `provenlog.CheckQuarantine` | The replay, and the search for an earlier list |

Real gates and chains would sign and verify at least 25 answers an epoch, an estimated several times the cost of a
whole schedule, to test what `gate` and `trust` test already. The checks compare entries and never hashes, so a fault in
a proof cannot hide itself. The simulation assumes that the mirrors stay readable from an upkeep to the next recovery.

A schedule first cost 5.5 ms. Two fifths of that was the pool comparing copies over all 65,536 places of a nearly empty chunk.
With that bounded, each distinct answer compared once, one core and `GOGC=1000`, it costs 0.8 ms.

## Result

Seeds 0 to 1,999,999 broke no promise, in 229 s on 8 cores. They held 3,766,160 recoveries, 570,120 upkeeps and
2,057,762 rulings, of which 887,650 had a round in doubt. An earlier quarantine was refused 99,067 times.

It found no new fault in the product. Two were found while its checks were being written: see [give-up](give-up.md), on a
witness that both vouches and excludes, and on an ordinary head that is provably unsaved.

Each fix was then taken out of the product's source in turn:

| Taken out | First seed that fails | Promise |
|---|---|---|
| `CheckHead` proves answers, and does not compare sizes | 103 | A saved round was dropped |
| A ruling keeps what 25 vouch for | 1 | The same |
| What 25 exclude is never a head | 0 | Something provably unsaved was applied |
| `CheckQuarantine` compares roots | 33 | A quarantine shrank |
| A mirror goes on only from a note that it holds | 256 | A mirror went beyond its proof |
| A mirror stores only a note that it holds | None of 3,000 | Only the mirror's own tests cover this |

`TestTheSimulationFindsAFaultyRule` keeps the like, with faulty rules that exist only in the test.

## With the real gate, over several epochs

All of the above is of release 0.7.0 and before. Votes and their release live in the gate, and no model of the new round had two epochs,
so the estimate that real gates were not worth their cost was overturned.

| Real | Modelled |
|---|---|
| Every signature. `gate.Gate` for each witness and mirror, with its survey and floor | The stores: a disk is a copy of the gate's durable fields |
| `CheckVotes`, `CheckEscrow` and a mirror's `proof.Notes` | A mirror's log, and a stock witness |
| The leader's `tally.Tally`, in the rounds that show that nobody is stranded | Raft, and the calls' timing |
| `head.Find`, `Cuts`, `CutAt` and `AtRisk`, `CheckDraft`, and `Chain.Extend` | The steps that join those in an audit, and the replay |

A schedule now costs about 40 ms and not 0.8. In return for the lost numbers, 99 in 100 have 4 to 11 witnesses, where a random audience
lands on a threshold far more often than with 40. The adversary goes on using closed epochs, and moves between one answer to a fence and the next.

Seeds 0 to 44,999 broke no promise at 8c71ac7f. Nor did 100,000 to 109,999 at 81886b4c, after the rule began to leave out a round that is proven unsaved.
A run of 100,000 was given up for lack of cores, with no violation so far. The first 45,000 held:

| | |
|---|---|
| Recoveries from the new kind, none of them refused once every honest cosigner had answered | 53,172 |
| Recoveries from the old kind | 28,756 |
| Of those, by a marked cut, and by another | 5,063 and 6,320 |
| Saved rounds that an offered cut would have lost. No such cut was marked, and each loss was inside the announced span. | 1,210 |
| Upkeeps, and changes of kind | 30,397 and 18,255 |
| Old or empty disks | 50,396 |
| Honest rounds that met split votes, and that released a vote | 4,261 and 5,033 |

It found no fault in the product. These mistakes were planted, and stay in `TestTheSimulationFindsAFaultyRule`:

| Mistake | First seed that fails | Promise |
|---|---|---|
| Any escrowed note releases a vote, whatever its size | 20 | Two rounds that a quorum signed conflict |
| An escrowed round is acknowledged | 2 | A saved round was dropped |
| A fence stops only votes | 2 | The same |
| A mirror waits for the witnesses' cosignatures | 0 | A cosigner was stranded |
| A mirror counts no votes | 0 | A mirror went beyond its proof |
| An answer without an escrowed note is dropped | 11 | Recovery was stopped |
| The newest note is marked as the cut | 135 | A saved round was dropped |
| Two mirrors' answers are enough for a mark | 495 | The same |

The third first took 1,065 seeds: the adversary seldom came back to the one round that a fence had cut short. It now always does.
No schedule has more faults than the promises allow, a changed roster, or rival records.
