# One mirror's unwitnessed round held a recovery for minutes

**Found by** a model acting as tester of the replay.

**How it showed.** 20,000 unwitnessed changes with 64 signatures each took a minute, on one core, with writes fenced.

**Cause.** The list of unwitnessed changes was bounded by count alone, and every signature in it was checked in turn.

**Fix.** Changes of over 640 bytes share 16 MiB, past which `more_unwitnessed` is set. One limit for all would have let large junk crowd out members' changes. The
signatures are checked on all cores. The list is still made before the epoch opens, at a cost in proportion to the bytes listed.

**Test.** `TestLargeUnwitnessedChangesAreCutShortAndCrowdOutNoSmallOne` in `internal/audit`.
