# After a pause of the command, an honest mirror was reported as too slow and as tainted

**Found by** a model reproducing known issues.

**How it showed.** An audit was frozen for 40 s with a request open. It then had a true mirror agree on no entry.

**Cause.** A deadline that passed while the process stood still marked the node as slow for good, and its bisection failed without
asking it.

**Fix.** A read or an opening that fails while the process misses its own beats for 2 s is made again, up to three times in all. A
frozen coordinator can still lose its workers, which costs only time.

**Test.** `TestANodeIsNotBlamedForTimeInWhichThisProcessStoodStill`.
