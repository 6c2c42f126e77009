# After entries were given up, the mirrors that had lost them stayed incomplete for ever

The same bug as `recovery-mirrors-never-accept-a-hole`.

**Found by** models acting as testers of the cosigners and of recovery.

**How it showed.** Each mirror answered 503 for the tiles in the hole, and kept `cadastre_mirror_incomplete_segments` at 1, also after a restart.

**Cause.** A mirror used the records' holes only for entries that arrived later. Nothing added a hole to the log that it already had.

**Fix.** The archive takes the holes whenever it opens, stores records or checks a segment. It takes only those in which it lacks an entry: a mirror that was away during the recovery may hold the only copy.
See [the decision](../records-decide-holes.md).

**Test.** `TestANodeThatLostWhatARecoveryGivesUpBecomesComplete`, `TestANodeThatHasWhatARecoveryGivesUpKeepsIt`.
