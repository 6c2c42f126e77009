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
