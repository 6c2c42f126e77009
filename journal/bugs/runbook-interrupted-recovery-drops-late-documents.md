# An interrupted recovery counted a late backup's documents, and handed none on

**Found by** a model acting as tester of the operator's tools in an incident.

**How it showed.** After Ctrl-C, a run with a backup exited 0, and the seed neither had the evidence nor listed the backup.

**Cause.** Documents were handed on only if some had been counted as unread. The interrupted run had counted none.

**Fix.** Every pass over the documents first hands on those that are out of [reach](../reach-of-new-nodes.md). No run relies on an earlier one's counts.

**Test.** `TestARecoveryEndsOnlyOnceTheNewNodesCanGetAllThatAnySourceHad`, seen failing.

**Cost.** A later run checks every document again, for as long as the report is owed.
