# A first watch did not show a route that a thief had already added

**Found by** a model tester of release 0.17.0, as `listed-first-watch-hides-a-route-in-force`.

**How it showed.** A stolen key added a route. The holder's first `watch --once` listed its contacts, and neither the route nor `--from 0`.

**Cause.** A first watch starts at the present, and of the past it showed only contacts and sales.

**Fix.** It lists the routes, providers and reverse delegations in force, from the records that it already fetched for their statuses. It reads them after its starting point, so each is listed or comes as an event. It names `--from 0` for the rest of the past, AS sets included.

**Test.** `TestAFirstWatchShowsTheRoutesInForce`.
