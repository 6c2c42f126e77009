# No more writes in the old ways

## The problem

Release 0.14.0 could write under seven versions of the rules, by two protocols for a round, and beside nodes of seven earlier releases.
Twelve known issues needed one of those old ways, and four of their rows lost data. Each had the same answer in the manual: run an upkeep.
[We had refused](old-rules-and-old-epochs.md) to force that. But the risk fell on members, who cannot run an upkeep, and the cost is one ceremony.

## First, the upkeep itself

Nobody had run that upkeep on an earlier release's data. The stored sets could not show it, since they have no mirror's directory and no log key.
So we built 0.1.0, 0.3.0, 0.4.0, 0.7.0, 0.9.0, 0.10.0, 0.11.0 and 0.14.0, and kept 19 whole registries of theirs: rules 1 to 6, both versions of the record,
no mirrors, and a round open at one witness or at no mirror. Only the founding was patched, to name no URL.
The upkeep passed on all 19 before any cut, and a recovery does too.

## What the leader and witnesses do

| Option | Why not, or why |
|---|---|
| Only the leader refuses | A stolen log key needs no leader. It could still lead the witnesses to a tree that nobody holds, and force a cut. |
| Witnesses sign nothing more | The checkpoint would age, and every reader would be warned, until the trustees met. |
| **Witnesses sign only their last tree again** | Chosen. They may also catch up to their floor, which ten witnesses hold. |

An epoch's first checkpoint is let through too. Trustees sign one record for an epoch, so one that an earlier release drafted must be able to open.

Keeping the checkpoint fresh seemed to need the one-step protocol. It does not: such an epoch is a three-step round in which every witness is asked as a stock one,
whose cosignature is also its vote. So the tally, the mirror and the pusher no longer know of two kinds. A mirror now wants a quorum of witnesses in any epoch.
The price is 300 ms for a refresh with no mirrors. If a round was open and cannot get its quorum, nothing is refreshed until the upkeep.

A recovery used to stay in the old kind if one mirror was silent. That would now open an epoch that takes no writes, so it always moves on, and needs only its quorums.
An upkeep is in no hurry, so it keeps the stricter question about the record's version, and is refused before its fence.

A draft that is made under old rules can be saved only after the upkeep. So commands now draft the newest form under any rules. One in the old form would wipe what a forgery had hidden.

## The tests of old logs

Recoveries must still deal with what earlier releases logged, and over a hundred tests set that up through a live leader or witness.

- A switch for tests would have put a way round a check into the product.
- Stored logs would have been as many opaque files.
- Chosen: a site's own proxy logs each change with the nodes stopped, and the replica then gives the receipt. Witnesses' stores are written directly. Mirrors get votes that the test signs.

Tests of the old drafting, and the fault runs in the old kind of epoch, went with their code. The simulation keeps the old mirror's rule as a model, since it checks the head on what that rule left.

One mistake: the drill's liars answered 404 for their clock, so that an audit would fall back on their false list of checkpoints. Deleting that fallback silenced them, and no test failed. They now serve a false clock.

## Lines

| Cut | Product | Tests and drill |
|---|---|---|
| Nodes and programs before 0.14.0 | +83 −393 | +77 −268 |
| The refusal, and the one-step round | +156 −212 | +1,043 −829 |
| Drafting for rules 1 to 6 | +48 −718 | +204 −359 |

The product lost 1,036 lines. We had guessed 300 for the one-step round, and got 56: its branches were many and short.
Every test of a version in `rules`, `verdict` and `replay` stays, as does the finding of a head in the old kind.

## Known issues

| Ended | Why |
|---|---|
| Outdated witnesses lose a pause | A refusal is no answer |
| A witness that signed a lost round is stranded | Every new round has votes |
| Stored documents take the Raft log's room | It needed writes with no mirrors |
| Earlier programs miss an edit that found no slot | Those programs are not supported, and its test showed nothing |

Eight more are not fixed, but no new entry can meet them: the cut and the unwitnessed round of the old kind, a hidden edit, a hidden record, an ended set that comes back,
a sale beside an unrelated order, an unapproved name, and two pages at one address. [Old logs](../docs/spec/old-logs.md) lists them, and passing tests pin their verdicts.
