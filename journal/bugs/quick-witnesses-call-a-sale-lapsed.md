# Quick witnesses that missed a round had an honest sale called lapsed

**Found by** a model acting as tester of the latest fixes to nodes and audits.

**How it showed.** 12 near witnesses were away from before a sale until after its expiry, and 21 others were 700 ms off. The recovery was refused with `irregular-changes`.

**Cause.** `timeline.lapsed` accepted a late date from the first 19 replies, though more replies can only make it earlier.

**Fix.** A late date waits for all witnesses too. That costs one more wait if one is silent. Once a sale has stayed late while some witness did not answer, earlier ones go by the quickest again, so that a silent witness cannot cost a wait for each.

**Test.** The tester's script, on real processes, and since a [later fix](later-sale-lends-its-hasty-date.md) `TestQuickWitnessesThatMissedASaleDoNotMakeItLapse`.
