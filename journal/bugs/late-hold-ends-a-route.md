# A hold that began during a run cost unsold numbers their route

**Found by** a model acting as tester of `reconcile`. The model that fixed it showed the same for a reverse domain, an AS set and an assignment.

**How it showed.** A dump sold half of a routed prefix, and shortened the route to the other half. A hold there began after the plan was made. The sale ended the route, and its successor was refused. With no sale, a hold between a deletion and its successor did the same.

**Cause.** The plan ended things before it wrote their successors, and counted on undoing that. A sale cannot be undone, and a hold refuses an undoing too.

**Fix.** Successors go first (`internal/reconcile/successors.go`). The routes, domains and sets that a sale calls for in unsold numbers are judged before any transfer is sent, and the sale waits if one is refused. Other routes, and assignments that nest, are written before any deletion.

**Test.** `TestUnsoldNumbersLoseNothingWheneverAHoldBegins` begins the hold after each change in turn. All its eight scenes were seen failing. `TestARouteStaysUntilItsSuccessorIsMade` wanted the old routes under a pause, and now wants the dump's.

**Cost.** One more round of writes, a rehearsal of the transfers, and one more change for a new row that takes a route over.

**A bug of this fix.** A model acting as its tester showed that a registry of version 6 kept a withdrawn route until the next run, if its record also took another over. A leader there refuses a run's second change to one record's routing. Such a record is again written in one step, so its successor does not go first (`TestARecordGainsAndLosesRoutesInOneRunBeforeVersion7`, seen failing).

## Why no fix exists

This is about what remains: a successor that cannot be written first. A transfer drops every holding's record in its numbers, so the buyer's must follow it. A row or assignment may not be created while one that crosses it is there. No entry does both steps.
Take two runs that are alike until the first step is saved. In one no hold ever begins, so the step must be sent. In the other a hold on those numbers begins at that moment, and must refuse every change there, the successor and any undoing alike. The run reports the refusal, and the first after the hold writes the record (`TestKnownIssueAHoldJustAfterASaleKeepsTheBuyersRouteOut`).

The proof does not cover a hold that begins between the plan and the sale, beside the sold numbers, where the buyer's route reaches into the held ones. Asking for the holds again would narrow that gap, and not close it.

A model acting as tester of this fix found that the proof binds only `reconcile`. It assumes that the leader reads the holds anew for each change, as `admitter.heldBack` does. A leader that judged a sale and its successors under one reading, and confirmed a hold only after them, would need no new rules. That was not tried.
