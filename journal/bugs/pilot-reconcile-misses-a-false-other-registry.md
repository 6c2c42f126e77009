# `reconcile` missed a custodial holder that a thief had made another registry

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** Its rows left the exports, and a true dump called for no change.

**Cause.** The fields about other registries were never compared, and nor was an enrolled holder's handle.

**Fix.** They are removed from a custodial holder that the dump has, and its handle must be one that an enrolment would choose. For a holder with its own key, it is an alarm.

**Test.** `TestReconcilingUndoesAFalseOtherRegistry`.

**Cost.** A handle that the custodian gave an enrolled holder by hand is undone, as it is for an imported one.
