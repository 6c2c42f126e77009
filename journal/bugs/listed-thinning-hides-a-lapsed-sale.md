# A late audit raised no alarm at a sale that was logged two days past its expiry

**Found by** a model acting as tester of the stated limits, as `listed-thinning-hides-a-lapsed-sale`.

**How it showed.** After a quiet spell the log key logged a lapsed sale. 3,610 rounds later an audit in a new directory listed it as doubtful, and exited 0.

**Cause.** Only the first ring said that two checkpoints were adjacent. Once it had come round, no witness was shown not to have seen the sale in time.

**Fix.** The thinned rings [keep the last checkpoint before a quiet spell](../quiet-spells.md), and say that it adjoins the first one after.

**Test.** `TestThinningChangesNoVerdictOnASale`, seen failing with this very verdict.

**Cost.** None on a busy log. What an earlier release has thinned stays thinned.
