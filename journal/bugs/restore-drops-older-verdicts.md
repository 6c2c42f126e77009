# A restore left the verdicts of earlier recoveries in the backup

**Found by** a model acting as tester of storage, by reading. A unit test then showed it.

**How it showed.** A node that started from a backup had only the latest list. If every node had lost its disk, the others would have expired with the backup.

**Cause.** Taking a seed copied one list, which is all that a recovery's seed has.

**Fix.** It copies each list that a record names.

**Test.** `TestARestoreTakesTheVerdictsOfEveryRecovery`, seen failing.

**Cost.** The room for those lists.
