# Writes stopped until an upkeep when every replica came back on an old disk in mid-round

**Found by** a model acting as tester under stress, in one of four recorded runs. It was known from [an earlier fix](stress-q88-lost-round-stops-writes.md).

**How it showed.** Witnesses had voted for size 9185, and all three mirrors held 9178 entries. Nothing was saved again, with every node up. Nothing saved was lost.

**Cause.** The votes went out once four replicas had the round, beside the upload to the mirrors. A witness that has voted takes no rival.

**Fix.** The votes wait until a quorum of mirrors has stored the round. The first round after a loss may replace an unvoted one at a mirror before its own votes. See [the design](../copy-first.md).

**Tests.** `TestWritesResumeAfterAllReplicasLoseTheirDisksInMidRound`, `TestARivalThatTheLeaderNamesIsStoredBeforeItsVotes`, and the simulation's "a voted round has no copy".

**Left.** A leader of an earlier release still asks early. A mirror of an earlier release keeps an unvoted lost round until its rival has votes, so that one rival can go without a copy.
