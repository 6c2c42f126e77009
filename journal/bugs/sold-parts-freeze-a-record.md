# A record that sales had cut could no longer be corrected

**Found by** a model acting as tester of the limits on requests. The fix for `rules-split-record-has-no-limit` caused it, and it was never released.

**How it showed.** After 400 sparse allocations, the pool's record of its block was past 128 KiB, and an edit that lengthened one mailbox was refused.

**Cause.** Transfers cut a record whatever its size, and the limit held their pieces against the next edit.

**Fix.** A change that adds no piece has 2 KiB more for each cut that a transfer made, up to 2 MiB.

**Test.** `TestARecordThatSalesHaveCutCanStillBeCorrectedAndSlowsNobody` in `rules`.
