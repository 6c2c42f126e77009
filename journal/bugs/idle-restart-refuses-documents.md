# After five idle minutes, restarted replicas refused a member's documents

**Found by** a model acting as tester of the core.

**How it showed.** Two replicas of five restarted after 315 s with no write. They called each request of a member who had read before "expired", until checkpoints resumed.

**Cause.** An idle checkpoint's fresh cosignatures are not stored, so the replicas showed its first ones. The member signed the later time that it had seen, and the server compared the absolute difference.
A replica that was cut off for five minutes would have done the same.

**Fix.** A request may be newer than the replica's cosignatures, up to five minutes past its clock.

**Cost.** While a replica gets no checkpoints, an overheard request from that time does not expire there. That was already so for one from the outage's first five minutes.

**Test.** `TestDocumentRequestMayBeNewerThanTheReplicasCosignatures`.
