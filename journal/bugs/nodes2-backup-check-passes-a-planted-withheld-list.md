# A list that was planted in a backup hid evidence

**Found by** a model tester, as `nodes2-backup-check-passes-a-planted-withheld-list`.

**How it showed.** The tester wrote `documents/withheld` into a backup, and signed that again. `backup check` exited 0, and the restored replica refused to give out a contract.

**Cause.** A fix caused this, e3165d52, which was in no release. Nodes obeyed a list that nobody vouched for.

**Fix.** Nothing writes or reads that file any more. [Only the trustees could vouch for it](../lost-erasures.md).

**Test.** `TestNoListInABackupHidesADocument`, seen failing.

**Cost.** [The bug that the list had closed](listed-passed-on-erasure-is-served-from-a-backup.md) is open again.
