# After most witnesses were replaced, a ruling's `since` silently became entry 0

**Found by** a model acting as tester of the fixes to the nodes.

**How it showed.** Once 13 of 16 witnesses had joined after the theft, the ruling voided the member's enrolment and all its honest changes.

**Cause.** If too few witnesses had a checkpoint from before that time, it was taken to precede the log. Newcomers counted as having replied.

**Fix.** It is taken to precede the log only if enough witnesses show a checkpoint of the first epoch after it. Otherwise the audit stops, and asks for `from`.

**Test.** `TestWitnessesThatJoinedLaterDoNotDateATheftAtTheFirstEntry` in `internal/recovery`.
