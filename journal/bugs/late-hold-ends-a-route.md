# A hold that began during a run cost unsold numbers their route

**Found by** a model acting as tester of `reconcile`. The model that fixed it showed the same for a reverse domain, an AS set and an assignment.

**How it showed.** A dump sold half of a routed prefix, and shortened the route to the other half. A hold there began after the plan was made. The sale ended the route, and its successor was refused. With no sale, a hold between a deletion and its successor did the same.

**Cause.** The plan ended things before it wrote their successors, and counted on undoing that. A sale cannot be undone, and a hold refuses an undoing too.

**Fix.** Successors go first (`internal/reconcile/successors.go`). The routes, domains and sets that a sale calls for in unsold numbers are judged before any transfer is sent, and the sale waits if one is refused. Other routes, and assignments that nest, are written before any deletion.

**Test.** `TestUnsoldNumbersLoseNothingWheneverAHoldBegins` begins the hold after each change in turn. All its eight scenes were seen failing. `TestARouteStaysUntilItsSuccessorIsMade` wanted the old routes under a pause, and now wants the dump's.

**Cost.** One more round of writes, a rehearsal of the transfers, and one more change for a new row that takes a route over.

**A bug of this fix.** A model acting as its tester showed that a registry of version 6 kept a withdrawn route until the next run, if its record also took another over. A leader there refuses a run's second change to one record's routing. Such a record is again written in one step, so its successor does not go first (`TestARecordGainsAndLosesRoutesInOneRunBeforeVersion7`, seen failing).

## Successors that cannot go first

A transfer drops every holding's record in its numbers, so the buyer's must follow it, and a row cannot be created while one crosses it. An earlier note here "proved" that no fix exists. A model acting as tester saw that the proof assumed a leader which reads the holds anew for each change.

**Fix.** A request may put changes in a group (`internal/replica/group.go`). The leader reads the holds once for all of them, before it admits the first, and a new hold is confirmed only after the groups that were cleared. Once one change is refused, so are the rest, or what follows a refused sale would be ended in vain. `reconcile` sends the steps on overlapping numbers as groups, ahead of the others (`internal/reconcile/groups.go`). That also covers the record before version 7 that gains and loses routes, and a hold beside the sold numbers that begins after the plan.

**Wrong guesses.** One reading for a whole request is not enough: a hold that covers only the buyer's route lets the sale through. And groups were first sent to any leader. `TestARefusalThatNoPlanForesawLosesNoRecord` showed that one which ignores them recuts the seller's row after a refused sale, so `reconcile` asks the replicas first.

**Test.** `TestNoHoldPartsASuccessorFromWhatMadeWayForIt`, whose four scenes fail without groups; `TestNoLateHoldMakesReconcilingLoseARouteOrARow`; `TestAGroupIsHeldWholeAndEndsAtARefusal` and `TestAPauseWaitsForAGroupThatIsPartlyAdmitted` for the leader.

**Cost.** One more round of writes in a run. A hold's confirmation can wait for a request that is under way, and the rest of that request's group is saved although it is covered.

**A set with pages** ended its group, since the client sends pages in a request of their own. `reconcile` now puts them in the group as plain changes, and counts bytes, so that the client splits no group. The scene "the buyer's set, with pages" was seen failing, and `TestALeaderTakesASetsPagesInTheGroupOfItsSale` runs the real programs.

## Why the rest has no fix

A group is one request's. Changes past its first 1,000 follow in later ones, which a hold can refuse (`TestKnownIssueAHoldPartsAGroupThatOverfillsARequest`). A group is also judged anew if a round fills or is lost [while a wide change awaits its turn](outage-lets-a-hold-part-a-group.md).

The rules drop a sale's records, and take the buyer's only after it. Their number has no bound, and what a leader takes in or a round saves has one. So for some sale there is a moment at which it is saved, and a successor is known only to its sender. A hold that begins then has three choices:

1. Refuse the successor. That is this bug, which the next run after the hold mends.
2. Admit it after the hold is confirmed. A thief could then announce a group, and write under any later hold.
3. Stay unconfirmed until it comes. A thief could then keep any hold from being confirmed, or if that wait ends, a slow sender meets the first choice.

A larger request only moves the bound. Selling in parts logs transfers that never happened, and cannot part one AS number or one route's prefix. Only a transfer that carries its records would do, which is a new version of the rules.

## In 0.15.0

A group that overfills a request is [refused](../reconcile-has-one-rule-of-order.md), unless the operator accepts the gap: `TestASaleThatOverfillsARequestIsPartedOnlyWithConsent`.
