# The saved log decides erasures

Up to 0.4.0, four places erased documents: Raft's apply, a mirror's cosigning, the daily check, and a seed's list. Each had its
own test of what counts, two of them held up writes, and the list was believed for ever.

`erasure.Reconciler` replaces them. A node tells it only how much of the log is saved, and a replica adds its state.

| Question | Replica | Mirror |
|---|---|---|
| Is a document erased? | The saved state has a mark that erases it | The saved log has an order that erases it |
| When is a yes final? | At once | Once the whole log is read, since any enrolment may refuse last resort |
| When is a listed document released? | Once the log that it started with is saved | That, and once the whole log is read |

It reads new entries from a cursor, four times a second, and on a mirror whenever more is saved: with the timer alone,
mirrors served an ordered document for a moment after the others had erased it. The check that reads the whole log at each start shows it the older
ones, so the log is not read twice. It keeps all this in memory. The list on disk is a hint that withholds documents while
the log is being read, and never deletes one.

## Options that lost

- **A cursor on disk.** It would be one more file that decides erasures, and the start's check reads the log anyway.
- **No list.** A mirror would serve and fetch erased documents until it had read their orders.
- **A state proof from the leader**, to tell a mirror of last resort. The leader chooses the seal. An enrolment's hash is the
  holder's ID, so the log itself cannot lie about it.
- **Erasing by hash.** Two entries may name one document, and an order names one entry.

## What remains

- A mirror does not know whether a holder exists. It takes a quorum's order for a party that never enrolled, until a recovery sets it aside.
- A replica that is catching up may fetch from a mirror a document whose erasure it has not reached. It removes it when it has.
- A mirror that cannot read part of its log withholds ordered documents, and deletes none until that part is repaired.

## Documents that may be nowhere, at release 0.14.0

A node fetches the documents of entries that a recovery quarantined, and a mirror personal data that its holder erased. Those may be nowhere, so it is complete without one
once every copy has answered, or a quorum of one epoch's mirrors that are not `filling`. For the entries that it is `filling`, a node counts dropped mirrors among the copies, and always waits for
one that is up and has yet to take the newest record. If the mirrors that it waits for are gone for good, delete `filling`.
