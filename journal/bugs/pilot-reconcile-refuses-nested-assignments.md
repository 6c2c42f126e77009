# `reconcile` refused its own changes where a transfer cut nested assignments

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** Status 2, and the numbers stayed with their old holder.

**Cause.** The outer assignment was cut first, and what was left of it did not nest with the inner one.

**Fix.** The smallest is cut first.

**Test.** `TestATransferCutsNestedAssignments`.

**Cost.** None.
