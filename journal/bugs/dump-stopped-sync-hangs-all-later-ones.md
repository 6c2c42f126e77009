# A stopped `record sync` hung all later ones

**Found by** a model acting as tester of the fixes to `reconcile` and `record sync`.

**How it showed.** One run was stopped while it read the registry. The next waited for ever, despite `--timeout`.

**Cause.** The wait for a turn had no limit. Commit b77f7498 brought this, and no release had it.

**Fix.** The run that has the turn keeps changing the directory's time. Another gives up, with nothing sent, once that has stood still for its timeout. A plain limit would also have failed runs that queue behind slow ones.

**Test.** `TestATurnIsAwaitedOnlyWhileItsHolderRuns`.

**Cost.** No sync from that memory works until the stopped one is resumed or ended.
