# A sync pruned the remainder that its row listed, once that had two pieces

**Found by** a model acting as tester of the fixes to `record sync`.

**How it showed.** A row listed what was left of a record. After `record edit --at`, `--prune` deleted that and created it anew, without the fields that had no column. Release 0.4.0 does the same.

**Cause.** A row was matched with a record's name or with one piece, and never with a run.

**Fix.** A run that would be pruned is kept and edited, if it has the range of a row that lists nothing else.

At first that held only under `--prune`, and without it the row made a second record. Now a run is matched either way, as a single piece always was.

**Test.** `TestPruningKeepsAListedRemainderInTwoParts`, and `TestRowListsARemainderInTwoParts`.
