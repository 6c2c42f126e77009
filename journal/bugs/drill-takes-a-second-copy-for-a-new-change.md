# The fault drill could end a calm before any new change was saved

**Found by** a model acting as fixer, in a run of the fault tests on a very busy machine.

**How it showed.** `TestFailingDisksAcknowledgeNothing` failed with "no new change was saved", of a calm that lasted 168 ms.

**Cause.** The load sends some changes to two replicas at once, and dated each copy in its own goroutine. If a calm began between the two dates, the load took the second copy for a new change and stopped waiting.
The checker goes by a change's first sending, so it rightly found none. The failed run's record was not read, so that this was its cause is inferred.

**Fix.** Both copies get one date, from before either is sent. The checker, its limits and the workload are unchanged.

**Test.** None is kept. In a patched build that sent many changes twice, and held each second copy back for 400 ms, that test failed in the same way 4 times of 4 before the fix, and passed 4 of 4 after it.
