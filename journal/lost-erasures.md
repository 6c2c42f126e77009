# A document whose erasure was given up

## The problem

Nodes obey only the saved log. If a recovery gives up an erasure's entry, the new replicas fetch the document from a mirror or a backup, and serve it.
Up to 0.18.0 `recover` drafted a new order, and only for erasures that the trustees had passed on. It did so after the replicas had started, so the data was served
[until the order was saved](bugs/listed-passed-on-erasure-is-served-from-a-backup.md), or [for good](bugs/listed-recovery-undoes-an-erasure-that-it-saw.md) if only an audit had seen the erasure.

The second is fixed. The first is open: a design that closed it was built, attacked, and taken out before any release.

## What a recovery does

A recovery that gives anything up gathers three kinds of sign, and drafts `erasures.change` from them:

- the trustees' statements at the mirrors;
- the valid erasures in `before-loss-N/progress`, which audits already keep, less those that are quarantined now and were not then;
- the order of this directory's last recovery, which may not have been saved before the next incident.

It is unfinished until that order is saved, or [declined](bugs/nodes2-released-document-is-left-in-the-backup.md).
`TestEveryKnownErasureStandsOrIsDraftedAgainUnlessItWasVoided` mixes erasures, audits, passings-on, rulings, cuts and holes over two recoveries, and compares the order, and what a replica serves, with a small model.

## The list in the seed, and why it lost

In e3165d52 the seed listed those documents in `documents/withheld`, and nodes neither served, fetched nor deleted them. The guess was that a list which destroys nothing needs no signature, if nodes warn of it. That was wrong. A tester found four bugs:

- [a list that was planted in a backup hid evidence](bugs/nodes2-backup-check-passes-a-planted-withheld-list.md), and the warning invited an order to destroy it;
- [audits blamed the nodes that obeyed the list](bugs/nodes2-audit-blames-a-node-that-withholds.md);
- [backups did not carry it](bugs/nodes2-restore-from-a-backup-serves-a-withheld-document.md);
- [the way to release a document could leave it nowhere](bugs/nodes2-released-document-is-left-in-the-backup.md).

The first and the third pull against each other: the list must travel in backups, which the intruder can write. The missing fact is **who says that this erasure was lost**. Nodes, audits and `backup check` must all be able to verify that, and only the trustees can say it.

## Options

Only the list was built. The others were judged on paper.

| Option | Outcome |
|---|---|
| List them in the seed's `documents/erased` | A node releases whatever the log does not bear out, within a second. That is what undoes an intruder's list. |
| Stop releasing that list after a cut or a hole, or heed a second list only then | After one such recovery, any list hides any earlier document, for ever. |
| Sign the list with the new log key | That key is online, and is the one that the next intruder takes. |
| Heed the list only in a recovery's seed | A backup can be cut down to look like one, and a restored replica would still serve the data. |
| Heed it only for personal data | Evidence is safe, but a planted list hides who a holder was, no audit can tell it from a true one, and a lost order to erase evidence is not covered. |
| Have keys at hand sign the order | It deletes, and the lost erasure may be a thief's. Some holders also refuse orders. |
| The trustees sign the list, or its digest in the record | Sound, and the one to try next. It is a new signed format, so it must be attacked before anything writes it, and it needs a signed way to release a document. |

## What it cannot know

- An erasure that no statement and no audit in that directory shows. [No fix exists](bugs/depot-lost-erasure-is-undone.md).
- A directory keeps the last progress from before its first lasting loss in an epoch. An erasure that only a later audit saw, beside that hole, is forgotten if it is lost too.
- A further recovery in another directory lacks the unsaved order. One in the same directory has only what one bundle had room for.
