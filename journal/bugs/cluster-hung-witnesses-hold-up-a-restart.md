# A replica that restarted answered nothing for 25 s while the witnesses hung

**Found** by a model acting as tester of the core under faults.

**Cause.** A start does without the witnesses if the mirrors show nothing more. But the round in which the quorum was lost counted as more, so `surveyPatiently` waited out its limit.

**Fix.** A round that the replica's own archive has shows no old disk, and is no reason to wait.

**Cost.** If that round is saved and only slow witnesses can tell, the replica is a round behind until it has the note. It vouches for nothing meanwhile. One that lacks the round, or reaches no quorum of mirrors, still waits 20 s, since its disk may be old.

**Test.** `TestHungWitnessesDoNotHoldUpADiskThatHasTheOpenRound`.
