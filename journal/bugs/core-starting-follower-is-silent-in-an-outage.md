# While witnesses hang, a follower that restarts answers no read for 15 s

**Found by** a model tester of release 0.17.0, as `core-starting-follower-is-silent-in-an-outage`.

**How it shows.** Half of the witnesses freeze. A follower with the whole saved log restarts, with every replica and mirror up. It answers its first lookup after 15 s. The manual called this a limit.

**Cause.** All reads wait for the follower's survey, which gives a quorum of witnesses 15 s.

**Fix.** After 3 s it [takes the word](../reads-at-a-start.md) of every mirror, or of a majority of the replicas. The find now gets its answer after 3.2 s.

**Test.** `TestAFollowerThatStartsWaitsForSilentWitnessesOnlyIfNobodyStandsInForThem`.

**Left.** With `--from` it asks no replica. If a mirror is then silent too, or has a round that was never saved, the wait is still 15 s: `TestKnownIssueAFollowerThatNobodyVouchesForWaitsForWitnessesThatHang`.
