# The final findings forgot the irregular changes that were voided

**Found by** a model acting as tester of the recovery.

**How it showed.** With trustees who signed apart, the findings that are kept said that none was found.

**Cause.** The last run audits under the record, in which they are plain `void` lines.

**Fix.** Each draft's irregular changes and dates are saved in `drafts/`, and put back in the findings. `trustee check`, and a recovery
that takes the record from another directory, have only the record, and show them as voided by name.

**Test.** `TestTheFinalFindingsSayWhichVoidedChangesWereIrregular`.
