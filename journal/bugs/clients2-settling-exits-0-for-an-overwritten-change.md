# Two ways to settle a change hid that it had been written over

**Found by** a model tester of the work that became 0.18.0, as `clients2-settling-exits-0-for-an-overwritten-change`.

**How it showed.** `change submit`, and a rerun of `holder bind` for several holders, exited 0 and not 4.

**Cause.** Only a rerun of the same line looked, and only at the first party.

**Fix.** Every change that was in doubt is checked, for each party.

**Test.** `colleague.txtar`.
