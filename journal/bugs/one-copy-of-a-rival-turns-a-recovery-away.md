# One copy of another record turns away the recovery that a quorum holds

**Found by** a model acting as tester of the fixes to recovery, as a lead.

**How it showed.** `recover` stopped with "another record has opened epoch 2" when a source or a single cosigner merely held that record, though a quorum of witnesses held the run's own.

**Cause.** A run learns the first signed record that it meets for an epoch, and took that one to have opened.

**Fix.** Before it gives up, it asks the witnesses. If quorums under both records hold its own, the other cannot open, and it goes on. Otherwise it stops as before, but no longer claims to know that the other has opened.

**Test.** `TestARecordThatAQuorumHoldsOpensThoughASourceHoldsItsRival`.
