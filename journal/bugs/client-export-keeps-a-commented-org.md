# The export named a holder for the pool's numbers if the org had a comment

**Found by** a model acting as tester of recent fixes to the clients.

**How it showed.** An imported object in an `available` row was exported with `org: BETA # since 2011`, or with two `org` lines.

**Cause.** The check looked up the whole value, with its comment and all its lines.

**Fix.** It looks up each line, with and without its comment. If one names a holder, the whole field is left out.

**Test.** `TestNoObjectInThePoolIsExportedAsAHolders`.
