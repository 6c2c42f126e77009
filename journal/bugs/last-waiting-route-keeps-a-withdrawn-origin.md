# A withdrawn origin stayed authorised behind another origin's successor

**Found by** a model acting as tester of the latest fixes.

**How it showed.** A /24 had routes of two origins. A dump withdrew one, and joined the other with that of a held neighbour. Both stayed. Under a hold that began during the run, both were written again.

**Cause.** One step ended both routes, and it waited or was undone whole.

**Fix.** A step that waits is replaced by an edit which ends the routes that have no stuck successor, and an undo leaves those out. Three finds shared one missing fact: which routes a step ends, whatever its kind. `internal/reconcile/ended.go` now has it, and waiting, withdrawing and restoring all go by each route's own tie.

**Test.** `TestUnderAHoldARouteEndsOnlyIfNoSuccessorWaits`.

**Cost.** One more change for such a record.
