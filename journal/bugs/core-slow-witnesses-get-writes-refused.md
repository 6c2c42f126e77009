# When needed witnesses turn slow, writes are refused for about half a minute

**Found by** a model tester of release 0.17.0, as `core-slow-witnesses-get-writes-refused`. It is **partly open**.

**How it shows.** Half of the witnesses begin to take 6 s, and all still answer. Of 30 changes, sent one a second, 19 to 28 were refused. The manual called this a limit.

**Cause.** The leader's patience stays at 2 s until two slow rounds have ended.

**Fix.** In part. The leader goes by each cosigner's last answer, and takes its refusal back once a quorum has answered. The find now has 6 refusals. Before those answers, [it cannot tell](../limits-of-the-round.md#witnesses-that-turn-slow) slow witnesses from hung ones.

**Tests.** `TestWitnessesThatTurnSlowGetNoWriteRefusedOnceTheyHaveAnswered`, and for the rest `TestKnownIssueWitnessesThatTurnSlowGetWritesRefused`.

**Cost.** A leader that has had a quorum resigns without evidence after 8 s, not 5. The answers that end an outage of under 15 s look slow, so the leader asks again within 180 ms. If a second outage begins before that, refusals can come 30 s late.
