# New mirrors called their archives complete without the personal data that a thief had erased

**Found by** a model acting as tester of the operator's tools.

**How it showed.** An upkeep brought in three mirrors. Each asked the old ones before those had the record, got 403, and logged `the archive is complete`. The old ones were destroyed, and a recovery that set the erasure aside found the data nowhere.

**Cause.** An absent document that the log excuses was dropped from the missing ones, whether or not the copies had answered.

**Fix.** It counts as absent only once the copies are heard out: all have answered, or a quorum of one epoch's mirrors that are not themselves filling. The file `filling` marks an archive that took entries without their documents. Such an archive always waits for a mirror of the epoch before that answers 403. The same rule covers quarantined entries' documents, replicas, and a wiped mirror whose peers are down.

**Tests.** `TestNewMirrorsThatMissNothingHaveAllThatTheOldOnesHad` is the seeded invariant. `TestDocumentThatIsNowhereDoesNotWaitForRetiredMirrors`.

**Cost.** An empty file and a header. If too many dropped mirrors are dead, or one is up and never takes the record, a new node that lacks such a document stays incomplete until its operator deletes `filling`, as its log says. Writes do not wait.

Waiting for every copy, always, fails on paper: retired mirrors stay in the records for ever, so no later disk would ever be complete.
