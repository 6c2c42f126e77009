# A worker that died in the check of seals gave only "no copy holds entry 0"

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** The only copy was on a worker's disk, and the worker was killed after the replay. The audit named no unread source, in its error or its findings.

**Cause.** Unread sources were noted at the end of the first replay. The check of seals reads the log again, later.

**Fix.** When that check fails, the findings note the unread sources again, and the error names them. The errors of the other second replays, for a ruling or for irregular changes, name them too.

**Test.** `TestACopyThatDiesBeforeTheCheckOfSealsIsCalledUnread` in `internal/audit`.
