# An old disk that had caught up from a mirror answered while it was a round short

**Found by** the model that reshaped the replica's health, through an existing test.

**How it showed.** `TestReplacedWitnessesHideNoUpkeepThatASlowMirrorShows` failed once after catching up had become quicker. It had passed only since a warning came before the catch-up.

**Cause.** A mirror shows a note only with the next round. The witnesses' last round counted as perhaps open, even if a quorum had cosigned it and the disk was known to be old.

**Fix.** Such a replica now waits for that round too, for up to 20 s more. The wait is bounded since a leader needs the mirrors to save it again, and reads must go on without them.

**Test.** `TestOldDiskThatHasCaughtUpFromAMirrorAwaitsTheRoundThatAQuorumCosigned`, seen failing.
