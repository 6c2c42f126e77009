# A forged erasure after an audit's head hid a lost document

**Found by** a model acting as tester of the operator's tools, by reading. A test then reproduced it.

**How it showed.** A copy had lost a document, and the log key had an unauthorized erasure of it saved during the audit. It was listed under `erased_later`, and the copy was not blamed.

**Cause.** Any saved entry that asked for the erasure was believed.

**Fix.** If there is such an entry, the audit's replay is extended to the saved checkpoint, and only valid erasures excuse. A recovery that is run again for its documents has no replay to extend, and then does a whole one.

**Test.** `TestOnlyAValidErasureDuringAnAuditExcusesAnAbsentDocument` in `internal/recovery`.
