# A resumed recovery was certified though no source held 2,048 saved entries

**Found by** a model reproducing known issues.

**How it showed.** An old block was zeroed in every copy after an audit. The next audit and the recovery exited 0, the new
replicas stayed incomplete, and nobody could check the certificate.

**Cause.** Of the entries in the saved progress, only the ends of each segment were read again.

**Fix.** Audits and recoveries hash every chunk that their replay did not read, before anything is drafted. That costs a read of
the whole log in each resumed run, with writes fenced in a recovery. The monitor keeps the quick probe. See [gaps](../gaps.md).

**Test.** `TestAResumedAuditNoticesOldEntriesThatNoSourceHolds`.
