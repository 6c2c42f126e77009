# After a sitting, trustees were not warned that a record has no ruling

**Found by** a model acting as tester, as `board-base-silences-the-no-ruling-warning`.

**How it showed.** A stolen registrar's key validly allocated a /12, and the trustees then sat. A recovery with no ruling drew no warning. If some of the registrar's actions followed the base, the warning said 4 where there were 43.

**Cause.** The warning counted the list of changes to review, which begins at the base. The base carries the true total, and that went unused.

**Fix.** The findings say how many lie before the base, and the warning gives the total and that number.

**Test.** `TestFromABaseARecordWithNoRulingIsStillWarnedOf` in `internal/cli/trustee`, and `TestATrusteeIsToldTheSameFromEveryStart` and `TestACheckAfterALoss` in `internal/e2e/sources`.
