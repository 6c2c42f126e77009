# Reads at a start, in an outage

## The problem

Two demands meet when a node starts. Without a quorum of witnesses, reads continue. And a node that comes back with an old or empty disk catches up before it answers.
Seven known issues broke one or the other. Each was put to one question: is there a second run, which the node cannot tell from this one, in which the other demand holds?
Where some party can tell the two apart, the node now asks it. Where none can, the issue stays.

## What others can tell

| Silent | Who else knows | What it is worth |
|---|---|---|
| The witnesses | Every mirror: none has cosigned a later round | A proof. A saved round has two mirrors' cosignatures, and one of those is honest. |
| The witnesses | A majority of the replicas serve nothing later | No proof, since all may lie. It only ends a wait that would have ended in an answer anyway. |
| The mirrors | Each witness keeps the mirrors' cosignatures of its last round | With a quorum's own cosignatures, that is the whole note. The replicas have the entries. |
| All cosigners | The follower's own directory has no `shown` | It knows that it is empty, so it waits. |

The first plan took a quorum of mirrors, as the finds suggested. But two of three may be the liar and the one that missed the round, and a filter names no checkpoint. So it takes all three.

The mirrors alone are not enough under load. Witnesses that freeze between their votes and their cosignatures leave an escrowed round that was never saved, and among far witnesses one nearly always is. That is why the replicas are asked too.
A first draft asked for their checkpoints. But a replica that knows its disk is old still shows that to those who copy its log, so the follower asks for the status.

The witnesses keep the first 3 s, since they may alone know of a later epoch.

| Real programs, one run each | 0.19.0 | Now |
|---|---|---|
| A follower restarts while half of the witnesses hang | 15 s, by the find | 3.2 s |
| It restarts after the leader and all mirrors died in a round's last step | Silent after 40 s | 2.5 s, with that round |

## What nobody can tell

In each row the node has the same bytes on its disk in both runs, and hears the same for as long as the outage lasts. So it does the same in both, and no design keeps both demands.

| It hears | Run 1: it must answer | Run 2: it must not | It chooses |
|---|---|---|---|
| Witnesses that have passed its checkpoint, and no copy | It was stopped before those rounds. | It served them, and was put back. | Silence |
| Nothing | Its disk is sound. | It served more, and was put back. | Proven answers, which show their age. No RDAP or WHOIS. |
| Nothing yet | The cosigners hang. | They are slow, and know of later rounds. | It waits, and then gives proven answers. |
| More witnesses at a later round than a quorum can spare, but no quorum, and no mirror | The leader died while it asked them. | Liars completed that round, a follower served it, and was put back. | Silence |

A mark of a clean stop does not help, since a snapshot has it too. Nor does the clock: both runs can start at one time. A count of starts that the witnesses keep would tell a rollback in the first row.
But a replica would have to store its progress there before each answer, which needs a new signed format and stops reads exactly when the witnesses are away.

In the first row, an answer could be marked as known to be behind. A client that remembers nothing, and any of an earlier release, would still take a state that a saved change has replaced. That run has also lost every copy of
those rounds, which is more than the outage that the promise names.

[A seed alone](bugs/client-returning-reader-needs-a-mirror.md) fails by counting, and has its own proof.
