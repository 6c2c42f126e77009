# One key signed two records for an epoch, when both runs came at once

**Found by** a model acting as tester of the operators' tools.

**How it showed.** Two `trustee sign --yes` with one ledger both succeeded, in about a quarter of the tries.

**Cause.** Nothing was locked between the ledger's last read and its write.

**Fix.** Both happen under a lock on `LEDGER.lock`. The ledger itself cannot hold it, since each write replaces that file. Nor can
its directory, which a recovery may have locked.

**Test.** `TestTwoRecordsSignedAtOnceLeaveOneUnsigned`.
