# Past 2^22 bad signatures, the check of seals applied forgeries

**Found by** a model following up earlier testers' leads.

**How it showed.** After a flood of bad signatures, `audit --scan` listed tens of thousands of true seals as false.

**Cause.** A result forgets its bad signatures past that number. `Run` tested for that only after it had taken the path for a
short tail, where the empty list meant that none was bad.

**Fix.** `Run` tests it first, and the one function that says what is known of signatures passes over a result that forgot.

**Test.** `TestSealsAreCheckedWithoutForgeriesOnceBadSignaturesAreForgotten`.
