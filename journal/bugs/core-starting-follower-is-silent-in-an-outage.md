# While witnesses hang, a follower that restarts answers no read for 15 s

**Found by** a model tester of release 0.17.0, as `core-starting-follower-is-silent-in-an-outage`. It is **open**.

**How it shows.** Half of the witnesses freeze. A follower with the whole saved log restarts, with every replica and mirror up. It answers its first lookup after 15 s. The manual called this a limit.

**Cause.** All reads wait for the follower's survey, which gives a quorum of witnesses 15 s.

**Fix.** None yet. Take the word of a quorum of mirrors, which every saved round needs, or give proven lookups at once.

**Test.** `TestKnownIssueAFollowerThatStartsWaitsForWitnessesThatHang`. The test that demanded the wait is gone. Its upper bound is a scene of `TestAFollowerInAnOutageWaitsOnlyForWhatCouldShowItBehind`, and `TestSlowWitnessesStillKeepAFollowerFromAnOldCheckpoint` holds what the wait is for.
