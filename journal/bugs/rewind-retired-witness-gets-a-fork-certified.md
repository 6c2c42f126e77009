# A retired witness's key got a fork certified by a rewind

**Found by** a model acting as tester, as `rewind-retired-witness-gets-a-fork-certified`. A fix caused it: the first [rewind](../rewinds.md), 50a96b5d, which was never released.

**How it showed.** A liar, a retired witness and an honest one that missed the fence cosigned a fork of a closed epoch. Given both backups, the trustees rewound to the fork, and a saved sale was gone.

**Cause.** One honest signer in office was taken to put a note in the next record's head. And only the longest point was looked at.

**Fix.** A signer counts only if its answer in the closing record is within that head. If two points with evidence conflict, there is no rewind.

**Test.** `TestNoForkOfAClosedEpochIsAPoint` and `TestTwoPointsThatConflictAllowNoRewind`.

**Cost.** An epoch that ended in a cut gives no rewind into itself.

That fix and its test are in 13c1e102, which was reverted too.
