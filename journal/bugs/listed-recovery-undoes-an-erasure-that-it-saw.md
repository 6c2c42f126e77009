# A cut undid an erasure that the recovery's own directory had seen

**Found by** a model tester of release 0.17.0, as `listed-recovery-undoes-an-erasure-that-it-saw`. The manual had it as a limit.

**How it showed.** An audit read a member's erasure. The log's end was then lost and cut off, in the same directory. `recover` exited 0, and the new replica served the data.

**Cause.** Only the trustees' statements counted as signs of a lost erasure.

**Fix, in part.** The progress that an audit keeps from before a loss has every valid erasure. Those that the head lacks, and that no ruling voided, are [drafted again](../lost-erasures.md). That covers orders to erase evidence too. It is still open that replicas serve the data until that order is saved.

By reading, there was a gap in keeping that progress. If an older one was left from entries that had only been out of reach, the audit that met a real loss deleted it, and kept none in its place. It now does both.

**Test.** `TestEveryKnownErasureStandsOrIsDraftedAgainUnlessItWasVoided`, and for the open part `TestKnownIssueALostErasureThatAnAuditSawIsServedUntilItIsOrderedAgain`. The gap has `TestALossKeepsTheLastProgressInThePlaceOfOneFromAnEarlierOutage`.

**Cost.** Such a recovery exits 6 until the order is saved.
