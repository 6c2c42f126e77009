# A run with no changes did not keep a new `--own-source`

**Found by** a model tester of the fixes after release 0.18.0, as `members2-quiet-run-forgets-a-new-own-source`.

**How it showed.** A route moved to another source, and a run that named that source had nothing to do. The next run lacked the flag, and withdrew the route.

**Cause.** Such a run kept a new `--omit`, but no source. No fix caused the bug, but [6f08c6ae](../what-a-run-was-given.md) was incomplete.

**Fix.** It keeps its sources too, if `--own-source` names a new one that has objects. A source that needs no flag calls for no change, so that the registry's own export calls for none.

**Test.** `TestASourceThatARunWithNoChangesNamedIsKept`.
