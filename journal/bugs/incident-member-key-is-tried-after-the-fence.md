# A mistyped `--member-key` was refused only once writes had stopped

**Found by** a model acting as tester of the tools of an incident, which left it as a lead.

**How it showed.** `recover` fenced, and then said that the registry has no such member. A key that an earlier recovery had ruled stolen was not checked at all.

**Cause.** The order was drafted only from the record's state, and against the record's own ruling.

**Fix.** One check serves the draft and the audit before the fence, and asks the state for earlier thefts.

**Cost.** With `--member-key`, the log is read before the trustees sign the fence, as it is with a ruling. The flag is still not kept between runs that come before the record.

**Test.** `TestAMembersKeyThatNoOrderCouldGiveFencesNothing`, seen failing. `TestWhatPassesTheChecksBeforeTheFenceIsNotRefusedAfterIt` has the invariant on seeded logs, rulings, keys and outages of mirrors. It leaves out lost entries and a lost quorum of witnesses, for which a recovery fences on purpose.
