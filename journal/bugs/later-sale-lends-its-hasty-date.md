# A later sale's hasty date had an honest sale called lapsed

**Found by** a model acting as tester of the operator's tools.

**How it showed.** Twelve near witnesses were away for two sales, and back before the second expired. Every recovery was refused for the first, which 28 witnesses date in time. It is what was left of [an earlier bug](quick-witnesses-call-a-sale-lapsed.md).

**Cause.** The quick replies cleared the later sale, so nobody waited. Their period was then used for the earlier one too.

**Fix.** Replies about a later entry serve only if `settles` finds that no other reply could change the result. Otherwise the witnesses are asked about the sale itself.

**Test.** `TestQuickWitnessesThatMissedASaleDoNotMakeItLapse`, seen failing. The tester's script passes.
