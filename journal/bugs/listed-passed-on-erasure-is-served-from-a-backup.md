# After a cut, replicas serve data whose erasure the trustees had passed on

**Found by** a model tester of release 0.17.0, as `listed-passed-on-erasure-is-served-from-a-backup`. The manual had it as a limit.

**How it showed.** Every copy lost the erasure's entry. `recover` warned and exited 6, and the new replica fetched the document from a backup at once, and served it.

**Cause.** Nothing that a node can verify says that the document was erased.

**Open.** An unsigned list in the seed closed this in e3165d52, and was [taken out](../lost-erasures.md) because a planted one hid evidence. The data is served until the drafted order is saved.

**Test.** `TestKnownIssueALostErasureThatWasPassedOnIsServedUntilItIsOrderedAgain`.
