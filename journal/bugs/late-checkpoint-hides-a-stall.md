# A replica with no leader stopped saying `stalled`, for 2.5 s

**Found** on 0.17.0 by a model acting as checker of the promises, in the recorder's `three-down`.

**How it showed.** Three replicas froze after a round had been cosigned. The other two said `stalled`, and 4.5 s into the outage stopped saying so. They still refused every change, so nothing was lost. But `/healthz?writes` goes by the same answer, and clients send without enquiring first.

**Cause.** They had put the last round's note together from the cosigners, and any new checkpoint counted as a sign that checkpoints were coming.

**Fix.** A replica that has had no leader for 2.5 s is stalled, whatever it has fetched.

**Test.** `TestLateCheckpointDoesNotEndTheStallOfAReplicaWithNoLeader`, seen failing.
