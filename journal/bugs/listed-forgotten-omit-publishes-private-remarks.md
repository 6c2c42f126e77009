# A forgotten `--omit remarks` published private remarks

**Found by** a model acting as tester, as `listed-forgotten-omit-publishes-private-remarks`.

**How it showed.** The founding omitted `remarks`. A sound run turned five bad countries into remarks. The next run lacked the flag, and put five private remarks in the public log.

**Cause.** What had been omitted was guessed from how many objects had the field, and the remarks that `reconcile` made itself counted.

**Fix.** The registry [keeps](../what-a-run-was-given.md) the omitted fields, and a run that would write one needs `--publish`. The guess remains for registries that have kept none, and no longer counts a remark that only holds a bad value.

**Test.** `TestAForgottenOmitPublishesNothing`, `TestAnOmitThatBeganAfterTheFoundingIsKeptToo`, and the seeded `TestAJobThatGoesWrongIsStoppedAndASoundOneNever`.

**Cost.** A run with a new `--omit` saves one change, even if the dump calls for none.
