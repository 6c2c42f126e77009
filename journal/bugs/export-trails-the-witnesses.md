# With no replica in reach, an export lacked saved rounds and exited 0

**Found by** models acting as testers of the clients, and of the fixes to exports, as two [leads](../leads-0.13.md).

**How it showed.** With the only replica killed just after a write, the export lacked that round. With the newest epoch's nodes down, it wrote the state of a copy that an upkeep had dropped. Both warned only that a newer checkpoint might exist.

**Cause.** It asked the cosigners for later epochs, but not for later rounds.

**Fix.** If no replica of the newest epoch answers, it puts the last checkpoint together from the cosigners, as a follower does. If the witnesses prove a later one saved than it can have, it writes nothing. `--source` still exports any copy as it is. The mirrors of an epoch in between are still not asked, since they cannot have the newest checkpoint.

**Tests.** `TestAnExportHasTheRoundThatTheOnlyReplicaSavedLast` and `TestADroppedCopyIsNotExportedOnceTheWitnessesHavePassedIt`. Forty exports from mirrors alone, under writes, were none of them refused.

**Cost.** Two more polls of the cosigners when no replica answers, or 5 s if the witnesses are out of reach too. Then nothing can show a copy to be old, and it is exported with warnings.
