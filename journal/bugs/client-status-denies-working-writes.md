# `status` said that writes were refused when it only could not reach the leader

**Found by** a model acting as tester of the client.

**How it showed.** Through a follower alone, it printed "leader none" and exited 1, while writes were saved.

**Cause.** It ignored the leader that followers name.

**Fix.** It takes their word if the verified checkpoint is at most 5 s old, which shows that some leader has its quorum. The margins are then unknown.

**Test.** `TestStatusTakesAFollowersWordForALeaderOutOfReach`.
