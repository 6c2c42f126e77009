# Other writes kept a sync waiting behind a stopped one

**Found by** a model acting as second tester of the fixes to `reconcile` and `record sync`.

**How it showed.** A `record sync` outlasted its `--timeout` for as long as other commands wrote from the same memory.

**Cause.** Each of their notes changed the directory's time, which passed for the stopped run's sign of life. Commit d98b7536 chose that sign, and no release had it.

**Fix.** The sign is the time of a file that nothing else touches.

**Test.** `TestATurnIsAwaitedOnlyWhileItsHolderRuns`.

**Cost.** An empty file in the memory, `pending.turn`, which 0.11.0 ignores.
