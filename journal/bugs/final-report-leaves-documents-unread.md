# A recovery's final report left every document unread

**Found by** counting the bytes that the operator pulls after the fence in `bench incident`.

**How it showed.** With `--document-key operator.key`, as in the manual, and only mirrors as sources, `recover` said "0 restored, 0 missing". Its findings had every document as unread.

**Cause.** Documents are checked once the new epoch is open, and by then mirrors refuse the old operators' keys. The recovery turned to the new log key only in place of a trustee's key or the old log key.

**Fix.** It does so for any key that the new record does not name. It keeps the audit's list of documents and the directory's own copy, so the log is not fetched again.

**Test.** `TestAWholeIncidentEndsRightAndCountsEachPartysBytes` in `internal/drill/rehearsal`.
