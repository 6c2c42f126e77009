# A sale with neither flag gave the buyer an assignment that no signer saw

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** The seller saved an assignment while the sale was on its way. Both exited 0.

**Cause.** Such a sale [signs "keep"](member-sale-drops-hidden-assignments.md), and `as_seen` guards only what a sale drops. The leader could not tell it from one whose drafter chose to keep.

**Fix.** It is submitted with `no_assignments`, and the leader then refuses it over any.

**Test.** `TestASaleWithNeitherFlagTakesNoLateAssignmentAlong`, and `testEveryReplicaPassesOnThatASaleIsAsSeen` on real replicas.

**Cost.** One more unsigned flag in a submission. It does not stop an order, and a leader of 0.11.0 ignores it.
