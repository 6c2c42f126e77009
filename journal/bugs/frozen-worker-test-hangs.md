# A frozen worker was not always reported as having stopped answering

**Found by** a model fixing the replay, whose tests hung once on a heavily loaded machine.

**How it showed.** `TestFrozenWorkerIsPassedOverAndUsedAgainWhenItWakes` never ended. Its stacks showed the worker still frozen, and the coordinator trying to open a new session with it.

**Cause.** The test wakes the worker once the log says that it has stopped answering. If other workers report first that they cannot reach it, it is passed over for that, and later dropped in other words.
That order is inferred from the stacks. Forcing it made the test hang in the same way.

**Fix.** A worker that is dropped for silence is reported in the same words. The test is unchanged, and passes with that order forced.

**Test.** `TestFrozenWorkerThatIsDroppedIsSaidToHaveStoppedAnswering`. A lone worker is dropped without being passed over for silence first, which is the same order.
