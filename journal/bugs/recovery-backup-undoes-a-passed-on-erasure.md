# A recovery brought back personal data whose erasure the trustees had passed on

**Found by** a model that tested [the proof](depot-lost-erasure-is-undone.md) that a lost erasure cannot be known.

**How it showed.** Every copy lost an erasure's entry, and the trustees gave it up. The recovery restored the document from a backup, exited 0, and the replicas served it for good.

**Cause.** Nodes obey only the log, and the recovery never read the trustees' signed statements, which the mirrors keep.

**Fix.** A recovery that gives anything up reads those statements. It restores none of their documents, drafts an order to erase each again, and exits 6 until that is saved. It drafts only for personal data, and believes retired trustees only if a quorum of mirrors keeps their statement. Keys at hand do not sign the order, since the erasure may be a thief's.

**What is left.** Until the order is saved, a replica that can read the backup may fetch the document, and serve it to those who could read it before. To close that, every node would have to erase on a statement with no entry behind it. That guess was wrong, and this is [since fixed](listed-passed-on-erasure-is-served-from-a-backup.md).

**Test.** `TestARecoveryIsUnfinishedUntilALostErasureThatWasPassedOnIsOrderedAgain`, seen failing.
