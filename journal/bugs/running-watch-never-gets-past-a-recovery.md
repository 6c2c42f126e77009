# A running `watch` of a holder with many sales never gets past a recovery

**Found by** a model acting as tester of the fixes to `watch`.

**Promise.** M30 and M32. Medium, with no intruder. New with the commit "Have a watch learn the holder's past from the log, and try each sale once".

**How it showed.** With 120 spaced sales before its start, and 100 ms to the replica, the position stayed at the recovery, and honest sales were flagged 12 s late.

**Cause.** `lookAtUndone` asked for the verdict on each sale within 10 s, and began again at each try. Transfers were flagged until it ended, though the sales have no bearing on keys.

**Fix.** Events are judged where they are kept, and remember which recovery judged them, so each try goes on from the last. The sales are looked at with the revisions, apart from the keys.

**Test.** `TestManySalesDoNotKeepAWatchBeforeARecovery`.
