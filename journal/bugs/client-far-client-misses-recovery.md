# A client 260 ms away never followed a recovery that moved the replicas

**Found by** a model acting as tester of the client.

**How it showed.** 8 of 8 lookups failed at the old replica.

**Cause.** A survey gave each question 750 ms, which is less than three round trips, and then closed the connection.

**Fix.** A survey's requests stay open for `Timeout`. Callers wait up to 2 s, or less once half the nodes have answered, and 6 s for a later
epoch's replicas. A call that has heard from nobody waits to the end. While most cosigners are frozen, a read that surveys takes 2 s, up from 750 ms.

**Test.** `TestFarClientFindsMovedReplicas`.
