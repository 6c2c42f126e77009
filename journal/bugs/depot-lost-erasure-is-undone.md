# An erasure is lost with its entry (open)

**Found by** a model that tested the operator's tools, in 0.13.0, as a [lead](../leads-0.14.md).

**How it shows.** A member erases its personal data, and the trustees have not yet passed that on to the mirrors. Every copy loses the erasure's entry, and the trustees give it up. The new replicas fetch the document from a mirror, and serve it to those who could read it before. A cut before the erasure should do the same, but was not tried.

**Way on.** The erasure's receipt, given to `recover`, supplies the entry. Afterwards the member can erase again: clients say which entries were given up.

**Test.** `TestKnownIssueAnErasureIsLostWithItsEntry`.

## If the trustees had passed it on

A model that tested this proof found a case that it does not cover. The mirrors keep the trustees' signed statement, which names the lost entry and the document. A recovery still restores the document from a backup, or from a mirror that was down, and it is served. 0.13.0 does the same.

That case is [fixed](recovery-backup-undoes-a-passed-on-erasure.md).
A directory that audited before the loss has also seen the erasure, and a recovery there [now makes use of that](listed-recovery-undoes-an-erasure-that-it-saw.md).

## Why no fix exists

This holds only if no statement and no trusted directory names the erasure.

Take two histories. In one, the lost entry erased the document. In the other it was some other change, and an intruder with root on every replica deleted the document and added it to their lists of erasures.
The log has only a hash for that entry, and the mirrors hold the document in both. The replicas' disks are whatever the intruder likes. So a recovery sees the same in both, and must withhold the document in the first and restore it in the second.
To withhold every document from before a hole would lose all those that nobody erased.
