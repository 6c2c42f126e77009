# A sale deleted an assignment that was saved while it was on its way

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** A relay delayed the sale, and the seller made an assignment meanwhile. Both commands exited 0, and the assignment was gone. So was one that had replaced another since the draft, with no race.

**Cause.** Only the client checked, before it sent, and it compared only counts.

**Fix.** Commands submit a transfer `as_seen`. Both they and the leader then refuse it over an assignment or routing that was written since its stamp. `change submit --drop-assignments` lifts that. See [the designs](../losses.md).

**Test.** `TestASaleDestroysNothingThatIsSavedWhileItIsOnItsWay`, `TestASaleDoesNotDropOneAssignmentInPlaceOfAnother`, and `testEveryReplicaPassesOnThatASaleIsAsSeen` on real replicas.

**Cost.** An edit of a counted assignment stops the sale too, since a record names only its last write. The race remains under a leader of 0.11.0, and for an order, which a holder's keys must not be able to stop.
