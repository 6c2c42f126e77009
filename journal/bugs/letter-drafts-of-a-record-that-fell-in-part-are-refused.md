# Drafts of records were refused

**Found by** a model acting as tester of the changes to notices, histories and lookups. 0.12.0 shows it too.

**How it showed.** A description or an assignment over two allocations fell with one. Its draft was refused, and so was that of the route on it. So was any edit of a holding's record that the recovery had removed.

**Cause.** The fix in a66cb54f guessed from the fields which drafts a leader takes.

**Fix.** The writer asks `rules.Admit`, and takes the plainest `notice.Form` that passes: as it fell, whole, or as a merge. A merge's draft is noted as meant for a record that may exist.

**Test.** `TestANoticesDraftsRestoreRecordsThatFellInPart`, `TestANoticesDraftMakesARecordThatOnlyAnOldSetHadMade`.

**Cost.** Such a notice has format 7.
