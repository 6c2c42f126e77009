# A mirror that dragged got the second try that is meant for slow replicas

**Found by** the first testers' script `known-k7-lying-mirror-holds-a-recovery`, run again after the last fixes. 0.6.0 does not have the bug.

**How it showed.** With every replica stopped and one mirror dragging, a fenced `recover` said "a replica was too slow", and was still running after 120 s.

**Cause.** [A slow replica gets a second try](slow-replica-costs-a-saved-round.md) of a minute. The replicas are read together with the mirrors, and any try that ran out of time counted as a slow replica's.

**Fix.** That takes a replica that opened, or was late to. If one is up, a dragging mirror can still add that minute.

**Test.** `TestADeadReplicaGetsNoSecondTryBecauseAMirrorDrags`, seen failing.
