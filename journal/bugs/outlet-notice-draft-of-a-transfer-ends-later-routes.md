# A notice's drafts of transfers ended later routes and sets

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** Numbers were returned and allocated again, and both transfers fell. Signing their drafts ended the routing that the holder had signed since, which had stood.

**Cause.** The trial relied on the original's stamp to notice later changes. A transfer drops records and sets whatever their stamps.

**Fix.** `endsLaterWrites`: no transfer is drafted if it would drop a record or set that a later entry wrote in the recovered state.

**Test.** `TestANoticesDraftsEndNothingThatTheRecoveryKept`.

**Cost.** Such a transfer must be made by hand. Drafts that were already written are not withdrawn.

**This fix fell short:** see [the next](letter-drafts-return-numbers-and-do-not-give-them-back.md).
