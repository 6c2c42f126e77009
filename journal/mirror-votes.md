# How the votes reach a mirror, and when it lets go of a round

## The problem

In an epoch that escrows, a mirror cosigns only on a quorum of votes. That puts the mirrors between two trips to the witnesses, and an update still has 2 s. Feeding a mirror already takes two trips:
the checkpoint and documents, then the entries. And a mirror now often holds entries that it has not cosigned, so it needs a rule for giving them up.

## The votes

W is the time for a quorum of votes, and M a round trip to the mirror. The times are arithmetic. Only the third was built.

| Design | The mirror answers at | Why not |
|---|---|---|
| Wait for the votes, and then feed | W + 2M | A round that the replicas lose after some votes has no copy anywhere. |
| Votes inside `add-entries` if they are in, and otherwise in a call after its reply | 2M if W ≤ M, otherwise max(W, 2M) + M | With W just over M it costs a whole trip. It also changes tlog-mirror's body. |
| **Votes always in a call of their own, beside the others** | max(2M, W + M) | |

The last is never slower than the second, and has one path where that has two. The mirror remembers the latest 16 voted trees, in memory, and whichever of the two calls arrives second gets the
cosignature. It costs one more request and one more idle connection for each mirror. A call that is no longer needed is left open for a second, since ending it closes its connection.

A new leader guesses that a mirror ends at the saved size. If the last leader had got its tip cosigned, that cost a 409 and a trip. A request with a term for the tree that was cosigned last now passes with any old size.

Checking the votes on one core of a busy machine, three runs each (`go test ./internal/mirror -run '^$' -bench CheckVotes -cpu 1`):

| Votes | One by one | In one sum |
|---|---|---|
| 25 | 0.94 to 0.97 ms | 0.27 to 0.29 ms |
| 625 | 34 to 36 ms | 2.8 to 3.9 ms |

The previous round's 625 cosignatures are still checked one by one, since they follow another rule of Ed25519. That used to hold the mirror's lock, and now runs beside the round.

## Giving up a round

| Rule | What goes wrong |
|---|---|
| Any proven upload may replace what is not cosigned, as in the old kind | A lost round may have too many votes for any rival to win. A new leader's rival would then push the only copy out of the served log, and get no quorum itself. |
| Never replace | The mirror is stranded by the first lost round that loses. |
| **Replace only for a rival that has the votes** | Trees with a quorum's votes lie on one chain, so what is replaced can never be saved. |

That also settles the limit of 64 dead branches in an epoch, which would have stranded a mirror: past it, outvoted entries go with no copy. The first branch of an epoch has all that came from earlier epochs.
Votes need no disk. A mirror that forgets them has promised nothing, and what it cosigned is in its gate.

Two checks that look obsolete stay. The gate's floor with two proofs is all that a mirror on an empty disk has. And entries that came without their documents still need a fully cosigned note, since votes say nothing of documents.

The decisions are in `internal/mirror/proof`, with scenario files.
