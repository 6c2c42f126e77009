# A notice offered drafts that no leader takes

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A route over two allocations fell with one of them. Its draft was refused: "a new record covers all of its name".

**Cause.** A draft was narrowed to the numbers at which the change fell, and tried only with `rules.Apply`. Admission takes routing only for all of a record's numbers.

**Fix.** Such a change is drafted whole, unless the record has a later write that the drafts do not repeat. A verifier works out drafts' IDs, so released notices must keep theirs: format 7 lists the whole drafts.

**Test.** `TestANoticesDraftsRestoreARouteThatFellInPart`.

**Still open.** Programs before 0.13.0 cannot read a notice that has such a draft (`TestKnownIssueEarlierProgramsCannotReadANoticeWithAWholeDraft`).

**This fix fell short:** see [the next](letter-drafts-of-a-record-that-fell-in-part-are-refused.md).
