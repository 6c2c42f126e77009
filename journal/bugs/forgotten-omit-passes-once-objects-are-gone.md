# A forgotten `--omit` passed once a run had removed all objects

**Found by** a model acting as tester of `reconcile`, by reading. The model that fixed it reproduced it.

**How it showed.** After a run with no RPSL file, the next with one published a field that the founding had left out.

**Cause.** Only the present state was asked whether the registry had ever had objects.

**Fix.** The founding import's own fields are asked too.

**Test.** `TestAForgottenOmitStopsThoughARunHasRemovedAllObjects`, seen failing.
