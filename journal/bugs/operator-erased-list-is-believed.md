# A line in a disk's list of erasures made evidence vanish, with a clean check

**Found by** a model acting as tester of the operators' tools, and as `cosigner-seed-erases-mirror-evidence` by one that tested witnesses and mirrors.

**How it showed.** 44 bytes were added to a replica's `documents/erased`. Its backups had no missing documents, and nodes that were seeded from them
never fetched the evidence and called their archives complete.

**Cause.** Backups, seeds and nodes copied the list, and nothing compared it with the log.

**Fix.** The list only withholds, until [the reconciler](../erasures.md) has compared it with the log. A backup and its check count by the proven entries, so a backup
from a URL does not call erased documents missing. Without a replay they cannot check a holder's authority, so any signed erasure in a
party's name excuses absent personal data. Evidence takes an order.

**Test.** `TestListedDocumentThatTheLogDoesNotEraseComesBack`, `TestListAloneDeletesNothing`, `TestOnlyTheLogTellsAnErasedDocumentFromAMissingOne`.
