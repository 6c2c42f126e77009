# `status` at a follower said that writes were refused

**Found by** a model acting as tester of the clients and connectors of 0.13.0.

**How it showed.** At `cadastre follow`, it printed `leader none` and exited 1, while writes were being saved.

**Cause.** Such a follower names no leader, which was taken for there being none. [An earlier fix](client-status-denies-working-writes.md) covered only Raft's followers.

**Fix.** If only read-only nodes answer, the leader is unknown. A checkpoint of at most 5 s shows that one has its quorum. With an older one, `status` fails, and says that writes may be refused.

**Test.** `TestAFollowerThatNamesNoLeaderDoesNotShowThatWritesAreRefused`.

**Cost.** A follower shows no pause or hold, so `status` there lists none.
