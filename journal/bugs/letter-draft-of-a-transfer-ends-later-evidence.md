# A notice's draft of a transfer ended later evidence

**Found by** a model acting as tester of the changes to notices, histories and lookups. 0.12.0 shows it too.

**How it showed.** Numbers were returned and allocated again, and a document was added. The recovery kept it, and the drafts removed it.

**Cause.** `endsLaterWrites` read records and sets, and not the holdings.

**Fix.** It reads their evidence too.

**Test.** `TestANoticesDraftsGiveAwayNoNumbersThatCameBack`.

**Cost.** None.
