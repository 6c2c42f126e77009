# Under `--json`, a node that had failed did not exit while its standard output was stalled

**Found by** a model that worked on 0.12.0, and left a test of it.

**Cause.** The last error had a time limit on standard error only.

**Fix.** A node's standard output has the same limit.

**Test.** `TestANodeThatFailsExitsThoughNobodyReadsItsJSON`.

**Cost.** A reader that stalls for over 2 s misses the object.
