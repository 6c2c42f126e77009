# A forgotten `--omit` passed if no object had a `source`

**Found by** a model acting as tester of [an earlier fix](forgotten-omit-passes-in-the-first-objects.md).

**How it showed.** The omitted field entered the log.

**Cause.** Objects that kept only `org`, `status` and `country` left the registry looking like one of rows.

**Fix,** in 0.13.0. A `status` that is not the row's shows an object too. `TestAForgottenOmitStopsThoughNoObjectHasASource` was seen failing.
