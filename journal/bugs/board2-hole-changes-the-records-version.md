# A recovery with a hole announced version 3, and then said CHANGED

**Found by** a model acting as tester of the fixes to the fence and to trustees' checks (`board2-hole-changes-the-records-version`).

**How it showed.** The fence's screen announced a record of version 3. Nothing happened, and the record had version 2, because the ruling gave up entries before the only base.

**Cause.** The proposal predicted which bases would be left, from thefts and voids alone. The record worked its version out again.

**Did a fix cause it?** No. 0.18.0 does the same.

**Fix.** The record has the version that the proposal announced, unless the commander has since changed the cosigners or the bases to drop, or asked for the fence at once. The proposal goes by every index that the ruling names, holes too.

A better prediction alone would not do. A base may prove false, `"irregular": "void"` names no index, and entries that were given up may turn up. Predicting from the live audit would change the proposal, and so its words, between two runs.

**Tests.** `TestTheRecordHasTheVersionThatWasProposed`, in `internal/incident/recovery`.

**Cost.** If the last base falls only after the proposal, the record is of version 3 and lists none. If the given-up entries turn up, it stays of version 2, and the next sitting reads the whole log.
