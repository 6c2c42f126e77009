# `recover` crashed if an absent document was erased while it checked the documents

**Found by** a model acting as tester of the fixes to the audit and recovery. Release 0.4.0 did not have it.

**How it showed.** The new replicas had started, and a member erased a document that a source had lost. `recover` panicked, and left its findings unfinished.

**Cause.** The [fix that judges later erasures](ops-forged-erasure-hides-a-lost-document.md) extends the audit's replay, whose state a recovery frees once it has written the seed.

**Fix.** Without that state the whole log is replayed, as in a run that only finishes the documents. Writes have resumed by then.

**Test.** `TestAnErasureWhileTheSameRunChecksDocumentsExcusesAnAbsentOne` in `internal/recovery`.
