# Changes listed each fallen entry twice after a recovery

**Found by** a model tester, in Chromium on 0.17.0: row W12 of the page's faults.

**How it showed.** One of the two seemed to stand, and the count was too high.

**Cause.** A watch reports an entry, and later its revision. The page kept both.

**Fix.** Only the last word on each entry is kept and counted.

**Test.** `TestAMemberSeesAForgeryAndVerifiesItsRecovery` and `TestAnEntryThatARecoveryRevisesIsListedAndCountedOnce`.
