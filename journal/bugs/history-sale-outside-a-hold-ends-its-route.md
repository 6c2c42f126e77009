# A sale outside a held range ended its route

**Found by** a model acting as tester of recorded histories in 0.11.0, from reading. A test of the holds and the rules showed it before 0.14.0.

**How it showed.** A /23 had a route, and one half was held. The hold let a sale of the other half pass, and the held half then had no route.

**Cause.** `List.Refusal` went by a change's own addresses. A route needs its whole prefix.

**Fix.** `rules.RoutingEnded` gives the prefixes whose routes or reverse domain a change would end beyond its own numbers: by a sale, or by a deletion or an edit at a part of the record. A hold on a range covers those too, when the leader admits a change, when `hold` waits for admitted ones, and when `reconcile` plans.

**Test.** `TestAHoldRefusesWhatWouldEndTheRouteOfItsNumbers`, `TestAHoldWaitsForAnAdmittedSaleThatEndsItsRoute` and a scene of `TestUnderAHoldARouteEndsOnlyIfNoSuccessorWaits`, all seen failing. `TestARouteThatHasEndedWidensNoHold` guards the other side.

**Cost.** A hold on one address stops every sale within a route that covers it. While anything is held, a transfer takes two more lookups. `reconcile` of an earlier release learns of such a refusal only when it sends the sale.

**Left.** Before version 7, selling the addresses that hold a set's pages harms that set, [held or not](../../docs/spec/routes.md#sets-before-version-7).
