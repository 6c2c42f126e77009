# An audit blamed the nodes that withheld a document as their seed said

**Found by** a model tester, as `nodes2-audit-blames-a-node-that-withholds`.

**How it showed.** A mirror started from the seed of a recovery that had lost an erasure. An audit exited 4, and said that it had lost or altered a document.

**Cause.** A fix caused this, e3165d52, which was in no release. Nodes obeyed `documents/withheld`, and audits go by the log alone.

**Fix.** [That list is gone](../lost-erasures.md), so both go by the log again. The find's script passes.

**Test.** `TestNoListInABackupHidesADocument` shows that no node obeys such a list.
