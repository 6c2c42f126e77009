# Stopping the leader cleanly delayed updates more than killing it

**Found by** a model acting as tester of the record of requests.

**How it showed.** With witnesses 250 ms away, each SIGTERM to the leader took some edits past 2 s.

**Cause.** The leader kept the lead, and admitted nothing, until its draft and two open rounds were saved. Only then did an election start.

**Fix.** If the last round took longer than the interval between rounds, it hands over at once. It stays as a follower until the open rounds are saved and its own clients are answered. With no heir it finishes the rounds itself, as before.

**Test.** `TestStoppingLeaderHandsOverBeforeItsSlowRoundEnds`.

**Cost.** None.
