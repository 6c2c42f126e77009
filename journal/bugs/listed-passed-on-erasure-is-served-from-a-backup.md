# After a cut, replicas served data whose erasure the trustees had passed on

**Found by** a model tester of release 0.17.0, as `listed-passed-on-erasure-is-served-from-a-backup`. The manual had it as a limit.

**How it showed.** Every copy lost the erasure's entry. `recover` warned and exited 6, and the new replica fetched the document from a backup at once, and served it.

**Cause.** The recovery read the trustees' statements only after the replicas had started, and a seed had no way to withhold what the log does not erase.

**Fix.** It reads them before it writes the seed, which [lists those documents as withheld](../lost-erasures.md).

**Test.** `TestARecoveryIsUnfinishedUntilALostErasureThatWasPassedOnIsOrderedAgain`, which now asks for the document before the order, and `TestADocumentIsServedExactlyIfEveryKnownErasureOfItWasVoided`. Both were seen failing.

**Cost.** A silent mirror holds up such a recovery for 2 s. A seed has one more optional file.
