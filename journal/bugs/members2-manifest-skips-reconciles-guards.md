# `reconcile` took a manifest, and checked neither its sources nor its age

**Found by** a model tester of the fixes after release 0.18.0, as `members2-manifest-skips-reconciles-guards`.

**How it showed.** A manifest that was made with `--own-source` forgotten withdrew that source's routes. One from an old dump restored a withdrawn route. Both runs exited 0.

**Cause.** A manifest does not say which objects were left out, and has dates only if it was made for a custodian. No fix caused the bug: 0.18.0 does the same.

**Fix.** `reconcile` refuses a manifest, and asks for the files that it was made from.

**Test.** `TestAManifestIsNoLaterDump`.
