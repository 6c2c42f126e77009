# `country` counted as new once every holder was claimed

**Found by** a model acting as tester of [an earlier fix](forgotten-omit-passes-in-the-first-objects.md).

**How it showed.** A new allocation then stopped `reconcile`, as if the founding had omitted that field.

**Cause.** The stop that 4d0b629b added skipped members' imported records.

**Fix,** in 0.13.0. Those that are still as imported count. `TestAFieldOfTheFoundingIsNotNewOnceAllHoldersAreClaimed` was seen failing.
