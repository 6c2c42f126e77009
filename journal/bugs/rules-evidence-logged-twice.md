# The same evidence was logged twice

**Found by** a model acting as tester of the rules (also as record-evidence-logged-twice, by one testing the record of clients' requests).

**How it showed.** Its numbers went and came back under older stamps. After a restart it was saved again, and brought back an erased document.

**Cause.** The leader searched the log only after a refusal. Evidence leaves no stamp, so the rules accepted it again.

**Fix.** The leader searches before it admits evidence or an order whose stamp is older than its recent changes. Until a replica has rebuilt its lists of IDs, such a change can be unknown.

**Test.** `TestEvidenceIsNotLoggedTwiceAfterItsNumbersWentAndCameBack`.
