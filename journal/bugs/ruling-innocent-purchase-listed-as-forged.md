# A change that rested on a false seal was still listed as forged

**Found by** a model acting as tester of the fixes to rulings. It is the rest of `known-k14-honest-change-called-a-forgery`.

**How it showed.** `explain` of a holder put it under "Forged, voided or repeated", and the report's timeline called it a forged change.

**Cause.** Both went by the class alone.

**Fix.** Both ask `Case.Doubt`.

**Test.** `TestAMemberWhoReliedOnAFalseSealIsNotAccused` in `internal/e2e/irregular`.
