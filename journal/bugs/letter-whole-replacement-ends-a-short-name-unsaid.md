# `--whole` ended a set's short name with no warning

**Found by** a model acting as tester of the changes to notices, histories and lookups. 0.12.0 shows it too.

**How it showed.** `record create --holding --replace --whole` said only that it left the set.

**Cause.** No warning read `as-set-aliases`.

**Fix.** Any record change that takes a name out of it warns.

**Test.** `TestReplacingARecordLeavesItsSetsShortName`.

**Cost.** None.
