# One unsigned decoy hid a revived forgery from the refusal

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md).

**How it showed.** An intruder logged an unsigned transfer of a sold block back to its seller, and then a sale of it to a thief. A ruling voided the first sale, and the theft was certified with no warning.

**Cause.** The decoy made the forgery dependent, and a dependent verdict counted only if it lacked authority.

**Fix.** As for [the twin](ops-superseded-twin-outlives-a-void.md): no verdict excuses a change. Sparing those whose causes are all revived was considered and dropped. A verdict names only its first fault and its 64 lowest causes, so it does not prove that nothing else kept the change out.

**Test.** `TestARulingRevivesNoForgeryUnseen` in `internal/recovery`.
