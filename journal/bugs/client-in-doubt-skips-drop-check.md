# After an unknown outcome, a transfer dropped assignments unasked

**Found by** a model acting as tester of the client.

**How it showed.** A sale was lost on its way, and the seller then made five assignments. Submitted again, it dropped them with status 0.

**Cause.** A change in doubt skipped every check, since a check may fail because the change is saved. A command that was run again did the same.

**Fix.** The checks always run. If one fails, the change is sent only if its history shows it logged, or a recovery has voided it. Otherwise the status stays 3.
The count of assignments does not ask who holds the numbers, so a transfer that the leader would refuse may stop with status 1 first.
An assignment that is made after the last count is still dropped: the count is not signed, so the leader cannot check it.

**Test.** `TestMembersDoTheirDailyWork` (`lost/guards`).
