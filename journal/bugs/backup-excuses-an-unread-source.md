# A backup passed with an unread source, if the log excused the absent documents

**Found by** a model acting as tester of the operator's tools, by reading. A unit test then showed it.

**How it showed.** The source failed to send a document that the log erases, and that it still kept. The backup succeeded without it. A recovery that voids an erasure needs such a document.

**Cause.** A failed read counted only if an unexcused document was missing.

**Fix.** It counts if any is absent.

**Test.** `TestAnErasureDoesNotExcuseASourceThatWasNotRead`, seen failing.

**Cost.** Such a backup must be run again.
