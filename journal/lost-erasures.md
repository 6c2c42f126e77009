# Withholding a document whose erasure was given up

## The problem

Nodes obey only the saved log. If a recovery gives up an erasure's entry, the new replicas fetch the document from a mirror or a backup, and serve it.
Up to 0.18.0 `recover` drafted a new order, and only for erasures that the trustees had passed on. It did so after the replicas had started, so the data was served
[until the order was saved](bugs/listed-passed-on-erasure-is-served-from-a-backup.md), or [for good](bugs/listed-recovery-undoes-an-erasure-that-it-saw.md) if only an audit had seen the erasure.

An earlier note said that to close this, every node would have to erase on a statement with no entry behind it. That was a wrong guess: a node need only withhold, which destroys nothing.

## Options

All but the last were rejected on paper.

| Option | Outcome |
|---|---|
| List them in the seed's `documents/erased` | A node releases whatever the log does not bear out, within a second. That is what undoes an intruder's list. |
| Stop releasing that list after a cut or a hole | An intruder's list, and every voided erasure, would then hide documents too. |
| Put the erasures in the record | A new signed format, and the trustees would have to judge them while writes are stopped. |
| Have keys at hand sign the order | It deletes, and the lost erasure may be a thief's. Some holders also refuse orders. |
| Each audit keeps a list of all the erasures that it ever saw | A new stored format. A mark has no index, so the list would also have to tell a voided erasure from a lost one. |
| A second list in the seed, from what the directory already keeps | Chosen. |

## The design

Before it writes a seed, a recovery that gives anything up gathers three kinds of sign:

- the trustees' statements at the mirrors;
- the valid erasures in `before-loss-N/progress`, which audits already keep, less those that are quarantined now and were not then;
- the list in this directory's last seed, since the order may not have been saved before the next incident. Every recovery carries that on.

It lists their documents in `documents/withheld`, which has the form of `documents/erased`. A node that adopts a seed takes that file in the place of its own. It neither serves, fetches nor deletes those documents, and never releases them.
An erasure in the log ends the wait. If the erasure was a thief's, the operator deletes the file.

Anyone with a backup's disk can write such a file too. So a node that withholds a document which the log does not erase warns, and does not call its archive complete.
That does not go through `InDoubt`: a mirror in doubt lists no waiting erasures, so a holder that refuses orders could never have its new erasure passed on.

## What it costs

Only a recovery that gives something up pays. It loads the earlier progress without its state, and asks the mirrors before it writes the seed. Once a quorum has answered, it waits 2 s for the rest.
Until the order is saved, a backup of a new replica lacks the document, and exits 4.

## What it cannot know

- An erasure that no statement and no audit in that directory shows. [No fix exists](bugs/depot-lost-erasure-is-undone.md).
- A directory keeps the last progress from before its first lasting loss in an epoch. An erasure that only a later audit saw, beside that hole, is forgotten if it is lost too.
- The list travels with the seed. A replica of an earlier release ignores it, and one that is started with no seed lacks it. A further recovery in another directory drops it.
- A mirror that was not started from the seed gives such a document to the trustees, the operators and the log key, as it does any that only its holder has erased.

`TestADocumentIsServedExactlyIfEveryKnownErasureOfItWasVoided` mixes erasures, audits, passings-on, rulings, cuts and holes over two recoveries, and compares what a replica serves with a small model.
