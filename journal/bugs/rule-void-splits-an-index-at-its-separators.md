# `rule --void 1,234` voided entries 1 and 234

**Found by** a model acting as tester, from reading. It also saw that `"revive"` took an index beyond the log in silence.

**Cause.** Only a file of several lines was checked for thousands separators.

**Fix.** A value that can also be read as one index of the audited log is refused. A blank after each comma makes it a list. A revived index must be in the log.

**Test.** `TestAnIndexWithThousandsSeparatorsVoidsNothing` and `TestARulingRevivesNothingBeyondTheLog`.
