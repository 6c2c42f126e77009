# An erasure that a recovery set aside stayed in force on old directories

**Found by** a model acting as tester of the operators' tools, and as `record-voided-erasure-stays` by one that checked a record of requests.

**How it showed.** Replicas that kept their directories never served the restored document, and called their archives complete.

**Cause.** Nothing ever took a document off the list of erasures.

**Fix.** At each start and after each recovery, [the reconciler](../erasures.md) releases what the log does not erase, and has it fetched. Dropping the list when a
seed is taken would have missed mirrors, which cross a recovery while they run, and directories that 0.4.0 had already seeded.

**Test.** `TestListedDocumentThatTheLogDoesNotEraseComesBack`, `TestOrderThatARecoveryVoidsIsUndone`.
