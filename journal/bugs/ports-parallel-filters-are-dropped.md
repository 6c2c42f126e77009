# A script that built many filters at once had a third of them fail

**Found by** a model acting as tester of the ports' turns and limits, before a release had it.

**How it showed.** Of 75 runs of `bgpq4` at once, for a set of 100,000 members at a follower with two cores, 29 lost their connection. Release 0.11.0 answered all of 87.

**Cause.** The [fix for a flood](stress-filter-queries-have-no-turns.md) dropped any query that got no turn in 10 s. `bgpq4` never asks again.

**Fix.** After each 10 s a query waits again, unless its connection has ended. It reads the feed only in its turn, so a long wait gives no stale answer.

**Test.** `TestAQueryWaitsForItsAddressWhileBothEndsStay` in `internal/feeds/irr`.

**Cost.** A client that hangs up behind a kilobyte of further queries is not noticed until a reply fails. Its queries still take only its own address's turns.
