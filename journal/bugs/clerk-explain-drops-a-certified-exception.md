# `explain --rule stolen` undid a sale that an earlier recovery had ruled genuine

**Found by** a model acting as tester of the fixes for 0.12.0.

**How it showed.** A second recovery dated a theft earlier, and the honest buyer lost its block.

**Cause.** f4fa8510 kept certified exceptions only in `rule`.

**Fix.** `explain` calls `KeepCertified` too.

**Test.** `TestAnEarlierDateForATheftKeepsItsCertifiedExceptions` tries both commands.

**Cost.** None.
