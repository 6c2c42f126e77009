# A hung site kept a new mirror from being fed

**Found** by a model acting as tester of 596c059d. It is what that commit left of [an earlier find](ledger-hung-node-starves-a-new-mirror.md).

**How it showed.** A replica hung as well as the mirror. Writes stopped for 89 s, or for 99 s with two hung replicas.

**Cause.** The `Finder` doubles its wait for each of two silent copies in turn, which takes 30 s. Leaders resigned sooner, and
each began afresh. Yet their archives had sought those documents already.

**Fix.** A complete archive does not ask again for a document that it is excused from holding. Writes came back within a second.

**Cost.** If a copy that was away brings such a document later, the leader does not pass it on until it has it itself.
A leader whose archive is not complete still waits.

**Test.** `TestACompleteArchiveAsksNoPeerAgainForAnExcusedDocument`.
