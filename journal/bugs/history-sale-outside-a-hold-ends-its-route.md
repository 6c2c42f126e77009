# A sale outside a held range ends its route (open)

**Found by** a model acting as tester of recorded histories in 0.11.0, from reading. A test of the holds and the rules showed it before 0.14.0.

**How it shows.** A /23 has a route, and one half is held. The hold lets a sale of the other half pass, and the held half then has no route.

**Cause.** `List.Refusal` goes by a change's own addresses, as `operator hold --help` says. A route needs its whole prefix.

**Untried.** The leader could widen a change to the routes that it ends. Until then, hold the route's whole prefix, or its holder. A deletion, and a set's page before version 7, were not run.

**Test.** `TestKnownIssueASaleOutsideAHeldRangeEndsItsRoute`.
