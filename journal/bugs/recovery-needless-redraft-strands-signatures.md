# A sound draft of an earlier release was thrown away while trustees were signing it

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** Two trustees had signed, and their copies were on the way, when this release ran once. A witness had come back, so the new draft had one more answer. The copies were refused, and those trustees' ledgers forbade the new record.

**Cause.** [Every unsigned draft of another release](incident-one-bit-moves-a-ruling.md) was replaced, and a record's digest covers its answers.

**Fix.** The record is still worked out again, since its ruling may be wrong as well as its roots. If only the answers differ, it keeps the old ones, and so its digest. The operator is told to destroy copies only if it has changed.

**Test.** `TestASoundDraftOfAnEarlierReleaseKeepsTheSignaturesThatAreOnTheirWay`, seen failing.

**Cost.** None.
