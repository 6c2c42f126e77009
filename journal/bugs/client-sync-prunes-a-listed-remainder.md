# A sync pruned the remainder that its row listed, once that had two pieces

**Found by** a model acting as tester of the fixes to `record sync`.

**How it showed.** A row listed what was left of a record. After `record edit --at`, `--prune` deleted that and created it anew, without the fields that had no column. Release 0.4.0 does the same.

**Cause.** A row was matched with a record's name or with one piece, and never with a run.

**Fix.** A run that would be pruned is kept and edited, if it has the range of a row that lists nothing else.

**Still open.** Without `--prune` such a row makes a second record, and nothing is lost. That was left, so that no run overwrites what 0.4.0 left alone.

**Test.** `TestPruningKeepsAListedRemainderInTwoParts`, and `TestKnownIssueSyncDoublesARemainderInTwoParts` for what is open.
