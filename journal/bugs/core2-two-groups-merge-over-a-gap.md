# Two groups with one number joined over a gap

**Found by** a model tester of the work that became 0.18.0, as `core2-two-groups-merge-over-a-gap`.

**How it showed.** A valid group was refused with an invalid one, if the change between them never reached the leader.

**Cause.** Neighbours were worked out again after changes had been left out.

**Fix.** The server and the client give each run its own number first.

**Test.** `TestTwoGroupsWithOneNumberDoNotJoinOverAMalformedChange`.
