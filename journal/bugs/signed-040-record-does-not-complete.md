# `recover` stopped on a record of release 0.4.0 whose head the answers exclude

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** Release 0.4.0 drafted a head that ended in a round which was never saved. After an upgrade every run failed, whether `signed/` had a quorum's copies, fewer, or none.

**Cause.** The record on disk was reviewed as a draft before the copies in `signed/` were added, and nothing replaced a draft that failed the review.

**Fix.** The fix of [recovery-signed-record-is-redrafted](recovery-signed-record-is-redrafted.md) adds the copies first, so a quorum's copies complete. An unsigned draft with such a head is drafted again. For a partly signed one, the error names two ways on: a new draft for the trustees who have not signed, or the remaining signatures made with the old release. That case needs the operator, since the signers' ledgers allow no second record.

**Test.** `TestAnUnsignedDraftThatNoTrusteeCouldSignIsDraftedAgain`, `TestAPartlySignedDraftThatNoTrusteeCanSignNamesAWayOn`, `TestReturnedCopiesOfADraftThatNoTrusteeCanSignAreCounted`.
