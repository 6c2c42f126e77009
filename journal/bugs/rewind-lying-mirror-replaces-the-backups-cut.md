# A mirror that served junk hid the rewind

**Found by** a model acting as tester, as `rewind-lying-mirror-replaces-the-backups-cut`. A fix caused it: the first [rewind](../rewinds.md), 50a96b5d, which was never released.

**How it showed.** The only cut on offer emptied the registry, though a whole backup was given. By reading, a receipt or a damaged newer backup could do the same.

**Cause.** A size that any source claimed passed for a copy, and the search stopped at the first such point.

**Fix.** Only entries that hash into a tree count. A copy is passed over only for a history that is proven to contain it. The script then showed a second fault: among junk, the search could not piece the rewound head together. The pool is now given that head's subtrees.

**Test.** `TestOnlyAHistoryThatContainsABackupHidesItsRewind` and `TestARewoundHeadIsProvenWithNoSearch`.

That fix and its test are in 13c1e102, which was reverted too.
