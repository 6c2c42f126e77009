# One address queued minutes of filter queries at a follower

**Found by** a model acting as tester of floods and limits.

**How it showed.** After 8,000 queries for a large set, no other address got a filter, and SIGTERM did not stop the follower.

**Cause.** All queries waited in one line, with no limit on the wait.

**Fix.** A query takes its address's turn first. Every wait for a turn at a replica or follower ends after 10 s, or when the server closes the connection.

**Tests.** `TestAQueryWaitsForItsAddressWhileBothEndsStay` in `internal/feeds/irr`.

**Cost.** A query that gets no turn loses its connection. That is the only refusal after which `bgpq4` prints no empty filter. It [refused honest scripts](ports-parallel-filters-are-dropped.md), so now only a query whose client has gone is dropped.
