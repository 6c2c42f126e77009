# An older file undid a return to the pool

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** The old holder got the block again, with status 0.

**Cause.** Any holding of the pool was taken for new numbers that a killed run had left there.

**Fix.** Numbers that the founding imported cannot be new, so their return counts with its date.

**Test.** `TestAnOlderFileDoesNotUndoAReturnToThePool`.

**Cost.** None.

**Still open.** For numbers that were added after the founding, the state does not tell a return from an addition.
