# A registry of version 6 kept a withdrawn route

**Found by** a model acting as tester of [an earlier fix](late-hold-ends-a-route.md).

**How it showed.** If a record took one route over and lost another, the withdrawn one stayed until the next run.

**Cause.** Since c8f58a8e the successor went first, and such a leader refuses a run's second change to one record's routing.

**Fix,** in 0.13.0. 231df876 writes that record in one step. `TestARecordGainsAndLosesRoutesInOneRunBeforeVersion7` was seen failing.
