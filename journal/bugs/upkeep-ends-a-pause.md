# An upkeep ended a pause of transfers without a word

**Found by** a model that rehearsed an incident on 0.7.0.

**How it showed.** The operators paused transfers after an alarm, and then changed the log key. The next sale of stolen numbers was saved.

**Cause.** A pause named one epoch, so that a recovery would end it. An upkeep opens an epoch too.

**Fix.** A pause lasts as long as the Raft log that holds it, and only a recovery starts another. A Raft log of 0.7.0 may hold a pause that an upkeep has ended, and reading that again must not
revive it. So new pauses are marked, and the leader marks an old one that is in force before it commits an upkeep. `operator upkeep` says that the pause stays.

**Tests.** `TestAPauseOutlastsAnUpkeepAndARestartKeepsItsFence`, `TestPauseOfAnEarlierReleaseOutlastsAnUpkeepButIsNotRevived`.
