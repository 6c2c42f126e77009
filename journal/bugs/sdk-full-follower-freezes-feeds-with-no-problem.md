# A follower with a full disk froze its feeds, and showed no problem

**Found by** a model acting as tester of the clients and connectors of 0.13.0.

**How it showed.** `vrp.json` kept an ended route, and `/v1/status` had no `problem`. After an alarm, `/healthz` would have stayed at 200 too.

**Cause.** The log's append failed, so the state never moved and no feed was due. The status told only of feeds that could not be written.

**Fix.** The status has a problem whenever the follower is not current, whatever the reason. That is the same fact that stops the feeds. After an alarm it follows the alarm's text.

**Test.** `TestAFollowerThatCannotKeepUpShowsAProblem`.

**Cost.** A follower also shows a problem while it catches up after a start.
