# A forgotten `--omit` published what the founding had withheld

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** A registry was founded with `--omit descr`. A `reconcile` of the same files without the flag put a name and a street in the log, with status 0.

**Cause.** The registry does not remember the founding's flags.

**Fix.** The state shows them well enough: an object would gain a field that no custodial object has. Such a run sends nothing until `--omit` or `--publish` names the field.

**Test.** `TestReconcilingStopsAtWhatNobodyDecided`.

**Cost.** The first use of a new attribute in an old object needs `--publish` once.

**Still open.** The field passes if only new objects have it.
