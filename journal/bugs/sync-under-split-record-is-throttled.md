# A member's plain sync was refused, because a record around its numbers was large

**Found by** a model acting as tester of the limits on requests. The fix for `rules-wide-changes-hold-the-leader` caused it, and it was never released.

**How it showed.** Under a pool record of 150 KB, every new assignment counted as wide, and three quarters of a sync of 6,000 were refused as `busy`.

**Cause.** The meter counted the bytes of every record that a search met, though admission passes over a holding's record by its name.

**Fix.** A search counts the bytes of assignments only.

**Test.** `TestARecordThatSalesHaveCutCanStillBeCorrectedAndSlowsNobody` in `rules`.
