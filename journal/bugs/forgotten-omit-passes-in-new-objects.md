# Without the founding's `--omit`, `reconcile` published a field of new objects

**Found by** a model fixing the same disclosure in old objects.

**How it showed.** A field that only new objects had was published with no stop.

**Cause.** The check looked only at objects that the registry had.

**Fix.** A field of a new object needs `--publish` or `--omit` if no custodial object has it.

**Test.** `TestAForgottenOmitStopsAFieldThatOnlyNewObjectsHave`.

**Cost.** An honest new field stops one run.

**Left.** The registry still does not record the founding's `--omit`. See [the first objects of a kind](forgotten-omit-passes-in-the-first-objects.md).
