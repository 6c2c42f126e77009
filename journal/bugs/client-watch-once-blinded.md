# `watch --once` passed over a theft that two mirrors served

**Found by** a model acting as tester of the client.

**How it showed.** With the first mirror starved and the replicas repeating old answers, every run exited 0 and printed nothing.

**Cause.** A run ended after one good poll of the first mirror, and never looked at the checkpoint's age.

**Fix.** Every turn asks all the mirrors, and goes by the newest checkpoint. A run fails if that is over 30 s old, unless the epoch is known to be fenced. It costs a request to each mirror in each turn, and a run waits 5 s for a silent one.

**Test.** `TestAStarvedMirrorAndOldReplicasDoNotHideATheftFromOneRun`, `TestOneRunDoesNotTakeAnOldCheckpointForThePresent`.
