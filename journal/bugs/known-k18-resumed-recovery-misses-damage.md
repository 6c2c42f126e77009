# A resumed recovery was certified though no source held 2,048 saved entries

**Found by** a model reproducing known issues.

**How it showed.** An old block was zeroed in every copy after an audit. The next audit and the recovery exited 0, the new
replicas stayed incomplete, and nobody could check the certificate.

**Cause.** Of the entries in the saved progress, only the ends of each segment were read again.

**Fix.** Audits and recoveries hash every chunk that their replay did not read, before anything is drafted. That costs a read of
the whole log in each resumed run, with writes fenced in a recovery. The monitor keeps the quick probe. See [gaps](../gaps.md).

**Test.** `TestAResumedAuditNoticesOldEntriesThatNoSourceHolds`.

**Checked** before 0.14.0, by a model that had no part in the fix. The script wants a refusal, and is outdated: the recovery now [hands those entries on](incident-own-copy-hides-lost-entries.md). No test went on to what the script feared, an incomplete replica and a certificate that nobody can check.
`TestEntriesThatEverySourceLostAfterAnAuditReachAReplicaAndAVerifier` now does, with the own copy removed. It fails once nothing is found to be only in that copy.
