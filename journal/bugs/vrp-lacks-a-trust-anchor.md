# `vrp.json` had no `ta`

**Found by** a model acting as tester of 0.14.0 against outside programs.

**How it showed.** By its source, IRRd rejects a file whose routes lack that key. It was not run.

**Cause.** The writer had only what StayRTR needs.

**Fix.** Each route has the registry's name as its `ta`.

**Test.** `TestEachRouteOfAFeedNamesATrustAnchor`, seen failing.
