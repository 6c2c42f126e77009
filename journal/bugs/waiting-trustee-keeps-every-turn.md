# A waiting trustee kept every turn in memory

**How it showed.** With 200 updates a second, `trustee check --wait` grew from 397 to 1,391 MiB in two minutes of waiting for a slower colleague. Given time, it would stop for want of memory.

**Cause.** Each turn's result kept its log, the log kept a function that named the auditor, and the auditor kept the result of the turn before.

**Fix.** That function holds only the pool of workers.

**Test.** `TestAColdCheck`, "lets go of each turn when it follows", holds a weak pointer to the first turn.
