# Version 4 of the rules

## Problem

Five bugs had no fix under version 3. A recovery dropped an honest sale, because skipping one order raised another's stamp. A stolen key could block an order that
arrived out of turn. A draft undid a removal that it had not seen. Removed fields filled a holder for good. A replacement of all contacts left a forged claim standing.
They were designed together, so that the version is raised once. These choices rest on counter-examples, in `internal/replay/testdata/out-of-turn.txt` and
`adoption-4.txt`. Nothing was timed.

## Orders

| Option | Outcome |
|---|---|
| An order that fails by number still writes its subjects | A voided order writes none, so the same loss remains. |
| The leader refuses what a prevailing order would have superseded | It cannot tell: only the last write of an object is known, and a threshold has none. |
| The leader refuses every order that does not prevail | Safe, and needs no version, so it guards epochs of version 3. But the trustees must sign again, and a thief gains days. |
| **An order writes the highest stamp, or nothing** | Chosen. Skipping one order can then only turn another's failure into success, and an honest leader logs no failure. |

An order that loses to a rival now fails, so the subjects had to become as fine as what orders write: one for each field. The coarse subjects of
version 3 stay as rivals, or its orders would apply again. Holdings have no fine subject, so a transfer that loses to a rival is still judged by its own stamp.
Orders on different parts of one split record remain rivals, since a subject for each number would need a second map of ranges in the state.

## What we first missed

The model that keeps the reference model worked from the specification alone, and found three claims of it false in the first draft of this version (40456a4).

- **A replacement ended every claim,** also that of a later order whose key it had spared. If a recovery voided that order, the key's honest change was called unauthorized.
  It now ends only claims that cannot be a later order's. A voided contact that was planted while the replacement was being signed keeps its claim, which errs towards not accusing.
- **A replacement's tombstones depend on who is a contact.** If a recovery voided an earlier removal, it superseded a saved addition of that key. The state now notes the
  replacement's index, and the leader refuses a write to a contact that did not see it.
- **An order to add evidence could apply twice,** after a sale and a return with low stamps. Its own subject now stops it.

## Removals

The conflict check needs the index and signer of a removal. Keeping them in the leader's memory needs no version, but after a restart it would have to refuse every older
draft that brings an object back. Giving the tombstone the highest stamp would stop one signer from deleting and creating in one batch. So the tombstone names its writer.

## Removed fields

Any cap on removed rows is a table that an editor can fill. Freeing rows when the table is full would depend on the state, so a recovery could make it happen earlier,
raise the floor, and supersede a saved edit. Freeing them at every edit would make each edit supersede all older drafts, and validity is as lax as safety allows. So they are freed when a change removes a field.

## Left out

A transfer that cuts a record past its limit is refused at admission, and is not irregular, since the replay of holdings reads no record. The same limit on record changes
was at first left out too, and [that was a bug](bugs/intruder-splits-a-record-unlisted.md).
