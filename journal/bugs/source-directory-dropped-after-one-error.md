# A node never went back to a source directory that had failed to open once

**Found by** a model acting as tester, by reading; reproduced by the model that fixed replay-passing-errors-called-missing.

**How it showed.** A seeded node whose source was not mounted at its first try never took documents from there, until it was
restarted.

**Cause.** The directories were opened once, and those that failed were left out for good.

**Fix.** One that does not open is tried at each use.

**Test.** `TestASourceThatWasOutOfReachOnceIsOpenedAgain`.
