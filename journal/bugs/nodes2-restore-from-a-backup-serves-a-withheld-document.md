# A restored replica serves data whose erasure a recovery gave up

**Found by** a model tester, as `nodes2-restore-from-a-backup-serves-a-withheld-document`.

**How it showed.** A new replica withheld such a document. Restored from its own backup, it fetched the document from a mirror, and served it.

**Cause.** Backups did not carry `documents/withheld`. No fix caused this: it was a gap in e3165d52. To carry an unsigned list would have let any backup [hide evidence](nodes2-backup-check-passes-a-planted-withheld-list.md).

**Open.** [The list is gone](../lost-erasures.md), so any new replica may serve the data until the order is saved. The find's script cannot set up, since its first replica withholds nothing.

**Test.** `TestKnownIssueALostErasureIsServedFromALaterBackupUntilItIsOrderedAgain` has its scene.
