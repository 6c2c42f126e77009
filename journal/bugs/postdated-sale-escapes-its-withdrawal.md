# A postdated sale escapes a withdrawal from before a `watch`'s first run

**Found by** a model acting as tester of the fixes to `watch`.

**Promise.** members.md: a sale that is logged after its withdrawal is flagged. Low. Open in 0.7.0. 0.6.0 flagged no withdrawn sale.

**How it showed.** A buyer drafted a sale with a stamp ahead of the log. The holder signed it and withdrew it, and began to watch after that. An intruder logged the sale, and it passed for the holder's own. The leader and the audit reject it.

**Cause.** `checkSale` reads the log back only to the sale's stamp. A withdrawal counts wherever it lies, and a postdated stamp looks like any other by the time that the sale is logged.

**A fix that failed.** "Read back to the last recovery for every sale" (reverted) finds the withdrawal. But then every run that meets an honest sale reads the whole log, [about 35 minutes](../watch-past.md) at full size.
A sale is given 10 s, and after that the buyer's honest changes are flagged: `TestAnHonestSaleNeedsNoOldEntries` fails. The replicas' histories are no way out, since the intruder can leave the withdrawal out of them.
A position that began with `--from 0`, or before the withdrawal, has it.

**Fix.** A watch [no longer judges a sale](../watch-forward.md). It marks every one `confirm`, and goes on following its numbers.

**Test.** `TestASaleThatCanNoLongerApplyIsFlaggedAndItsNumbersFollowed`, in its case "postdated and withdrawn".
