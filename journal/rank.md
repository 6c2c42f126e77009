# Rank: version 3 of the rules

## Problem

Under version 2 every write competed by stamp. A removal or an order is signed offline, so the key that it
restrained could always write something newer first. Three cases showed it on real processes: a contact blocked its
own removal with one set-details; a removal that had its receipt was superseded in a recovery, and the removed key's
sale stood; and an editor, a stolen manager and a holder each vetoed a superior.

These choices rest on counter-examples, now in `internal/replay/testdata/rank.txt` and `adoption.txt`. Nothing was timed.

## Options for orders

| Option | Outcome |
|---|---|
| Orders ignore stamps, with a mark on the ID so that each applies once | The plan. A mark says nothing about order, so a held-back order undoes a later one. |
| Add one stamp for each holder: that of its latest order | Two orders from one sitting, sent in the other order, lose their rank, and the rogue key vetoes the first. |
| Use the `order` flag of the last write | The holder clears it with one write of its own. |
| **One stamp for each subject** | Chosen. It gives "only once" as well, so only transfers and evidence, whose subject is coarse, still note their ID. |

An order that prevails is applied with the stamp (index, 2^64 − 1). We first meant to exempt it from each comparison,
and keep the higher stamp in each place. That touched every operation. One substitution touches none, and no earlier
change can be replayed over it.

An order that does not prevail falls back to its own stamp, so it never does worse than under version 2. The one
exception is an order older than a replacement of all contacts: its key has no stamp to lose against.

## What we first missed

- **Adoption revives old orders.** An upkeep keeps the context, and orders applied under version 2 left no stamp, so
  anyone could have logged them again. Every order must now be later than the adoption.
- **The same for withdrawals.** Version 2 did not record who withdrew. So the old mark binds everyone, and the new
  kind of mark is the weak one.
- **Admission had vetoes of its own:** the conflict check, the limit of 256 contacts, and an assignment put across the
  edge of a closure. Orders pass all three.

- **The reference model's random duels** between two orders then found three more. An older addition undid a later order on the
  contact's details, or on a role of a contact that did not exist yet. And a later *removal* shielded its key from an older
  replacement. So a removal now writes a contact's parts, and an addition must be later than them.

## Replacing all contacts

A new opcode would be cleaner to read. But parsing has no version, so junk with that opcode in an old log would stop
being `malformed`, and a certified verdict would change. Old clients could not read the log either. The zero key has
small order and can never sign, so a binding of it was free to take.

## What follows from rank

An order applies once, and one that was held back does not undo a later one. The stamp that an order writes never depends on other orders, so a
recovery that skips one takes only what relied on it.

Under version 3 the leader refuses an order that another keeps from prevailing. If a recovery skipped that one, this one would supersede changes that were saved after it.
