# `watch` gave no mark when one key wiped a holding's facts

**Found by** a model acting as tester of the clients and readers.

**How it showed.** With the log key, one edit key deleted or replaced a holding's record, and its `country`, `status` and `created` went with it. The audit listed both changes, and the watch marked neither.

**Cause.** The filter looked for facts only among the fields that a change names. It marked a deletion only if that had fewer keys than the holder demands.

**Fix.** A deletion or replacement of a holding's record is not on [the list of what is harmless](reader-watch-misses-a-change-of-details.md).

**Test.** `TestAChangeOfDetailsOrEvidenceOrOneThatMayWipeFactsIsToConfirm`, and `TestWhateverIsForgedOrIrregularOrAltersWhatIsGuardedIsMarked`. `TestAWatchFollowsADemandAsItComesAndGoes` had pinned the missing mark, and lost that line.

**Cost.** An honest deletion is marked too, even of a record with no facts.
