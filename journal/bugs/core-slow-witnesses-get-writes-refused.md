# When needed witnesses turn slow, writes are refused for about half a minute

**Found by** a model tester of release 0.17.0, as `core-slow-witnesses-get-writes-refused`. It is **open**.

**How it shows.** Half of the witnesses begin to take 6 s, and all still answer. Of 30 changes, sent one a second, 19 to 28 were refused. The manual called this a limit.

**Cause.** The leader's patience stays at 2 s until two slow rounds have ended.

**Fix.** None yet, and [one has failed](slow-witnesses-refuse-a-second-round.md). Slow replies within a round tell slow witnesses from absent ones, and could raise the patience. Before the first of those arrives, the leader cannot tell, so changes must then wait, or an outage's refusals come later.

**Test.** `TestKnownIssueWitnessesThatTurnSlowGetWritesRefused`.
