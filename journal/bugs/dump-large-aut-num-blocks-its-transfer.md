# A record that no leader takes kept sold numbers with their seller

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** An AS number with an `aut-num` of 35 KB was sold. Every run exited 2, and lookups proved the old holder.

**Cause.** The transfer waited for its record, which the rules refuse in every run. Commit 3a13425d brought this, and no release had it.

**Fix.** A record that the rules refuse holds back only other records. Under a hold, which ends, the transfer still waits.

**Test.** `TestARecordThatNoLeaderTakesHoldsNoTransferBack`.

**Cost.** The sold numbers have no record until the old database shortens it. Each run says so.
