# A witness could refuse the true opening of an outdated epoch

**Found by** a model acting as tester, by reading. A fix caused it: the one that keeps liars and a wiped witness from getting a new tree cosigned.

**How it showed.** Only by reading. A witness with no floor takes only a tree as long as the record and a seal. The logged record may have more signatures than its copy, and so one part more.

**Cause.** The length was that of its own copy.

**Fix.** It allows for a signature by every trustee.

**Test.** `TestAWitnessTakesAnOpeningWhoseRecordHasMoreSignaturesThanItsCopy`.
