# A refused run dropped the trustees' signatures on the members' order

**Found by** a model acting as tester of the recovery.

**How it showed.** The run that completed asked for three more, which were in `signed/` all along.

**Cause.** The inbox was read only while the record lacked its quorum.

**Fix.** Every run gives the inbox's copies to the order.

**Test.** `TestTheOrdersSignaturesOutliveARefusedRun`.
