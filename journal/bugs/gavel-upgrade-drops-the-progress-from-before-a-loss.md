# An upgrade dropped the progress from before a loss

**Found by** a model acting as tester of the fixes to rulings and audits. One of those fixes caused it, and no release has it.

**How it showed.** Entries were lost, and the incident went on with this release. It passed over the progress that 0.12.0 had saved before the loss, so under `revive_untried` a proven forgery was certified.

**Cause.** `replay.Logic` rose to 3, and that progress cannot be worked out again.

**Fix.** Logic 2 gave the same verdicts, so it still stands in for lost entries.

**Test.** `TestAnUpgradeKeepsWhatProgressFromBeforeALossProves`, seen failing.
