# `verify` accepted an old wording's wrong answers in any epoch

**Found by** a model acting as tester of the clients and connectors, by reading.

**How it showed.** A proof that named wording 1 or 2 was opened for a checkpoint under version 4 of the rules.

**Cause.** The replica chose the version, and those two have known wrong answers.

**Fix.** They are refused under version 4 of the rules or later, which no release that wrote them can serve. In older epochs they must still verify.

**Test.** `TestAnOldWordingIsRefusedWhereNoOldReleaseCanServe`.
