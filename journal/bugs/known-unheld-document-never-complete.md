# A quarantined forgery that named a made-up document kept every node incomplete

**Found by** a model reproducing known issues.

**How it showed.** After the recovery, replicas logged one missing document for good, and no order could erase it.

**Cause.** The check demanded every document that any entry names.

**Fix.** Nodes and backups do not demand the documents of entries that the latest recovery skipped wholly, by the list of verdicts whose root
the trustees signed. They still fetch any that a copy has, at each check.

**Test.** `TestQuarantinedEntrysDocumentIsFetchedButNotDemanded`.
