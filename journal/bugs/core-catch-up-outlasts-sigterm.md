# A catch-up did not end when the node was told to stop

**Found by** a model acting as tester of the core, as a lead.

**How it showed.** A node that waited for a silent copy stopped only when each request had run out of time, which may be 20 minutes.

**Cause.** `Archive.CatchUp` used the archive's own context, which ends only once its callers have returned.

**Fix.** It takes the caller's.

**Test.** `TestCatchUpEndsWithItsContext`.
