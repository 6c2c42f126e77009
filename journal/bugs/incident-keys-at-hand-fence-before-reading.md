# With the trustees' keys at hand, `recover` fenced before it had read the log

**Found by** a model acting as tester of incidents.

**How it showed.** A new registrar's key had been a clerk's, which only the log shows. The run fenced, read the log and refused, with writes stopped.

**Cause.** `getReady` was skipped for keys at hand, to save a second hashing of the log.

**Fix.** Every pass that sends a fence audits the live head first, unless it is given `--fence-anyway`. That let one slow mirror hold up the fence, which `TestAMirrorThatDragsATailIsNamedWhileAnotherIsSilent` caught, so entries that it alone claims now get 15 s before the fence. `TestAMirrorThatAnswersJustInsideEveryTimeoutIsLeftBehind` caught another such wait, so that reading compares no node with the head.

**Test.** `TestKeysAtHandAndNoRulingStillReadTheLogBeforeTheFence` and `TestWhatTheLogRulesOutIsRefusedBeforeTheFence`, both seen failing.

**Cost.** Such a run takes as long as one under a ruling did: it hashes again what its own copy lacks. Writes stop later, and for less time.
