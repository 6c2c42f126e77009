# A hold that began during a run left a neighbouring row with no route

**Found by** a model acting as tester of the latest fixes.

**How it showed.** A dump joined the routes of two rows, and a hold in the second began as the run submitted. The first row's route was removed, the joined one was refused, and no run restored it.

**Cause.** A route on a row's own record is removed by an edit, and only deletions were undone. The undo of a deletion failed too if other rows had taken the record's place.

**Fix.** An edit is undone as a deletion is. If the whole record is refused, its routes are written alone. Three finds shared one missing fact: which routes a step ends, whatever its kind. `internal/reconcile/ended.go` now has it, and waiting, withdrawing and restoring all go by each route's own tie.

**Test.** `TestUnderAHoldARouteEndsOnlyIfNoSuccessorWaits`.

**Cost.** Up to one more refused change for each record that is restored.
