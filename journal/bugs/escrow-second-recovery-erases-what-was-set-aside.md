# A second recovery made mirrors carry out an erasure that the first had set aside

**Found by** a model acting as tester of the mirrors.

**How it showed.** A lying mirror got a set-aside erasure into a signed statement. The honest mirrors kept the data, until they took the next recovery's record, some round trips before its verdicts, and deleted it.

**Cause.** With no verdicts at hand, the ledger answered that the entry was not quarantined.

**Fix.** An erasure stands, falls or may stand. Without the latest recovery's verdicts it at most may, which withholds the document and deletes nothing. It falls meanwhile if an earlier recovery's verdicts set it aside, so the recovery can still read the document. `/erasures` answers 503 meanwhile. A backup deletes by the same rule.

**Tests.** `TestMirrorDeletesNothingUntilItHasTheRecoverysVerdicts`.

**Cost.** A mirror that never gets the verdicts keeps such documents, unserved.

The first version also let no such erasure excuse an absent document. A backup by 0.1.0 has no verdicts, and its check then failed.
