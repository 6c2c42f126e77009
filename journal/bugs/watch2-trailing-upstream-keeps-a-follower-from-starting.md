# A follower whose upstreams trailed by 2.7 s never began to answer

**Found by** a model tester of the fixes after release 0.18.0, as `watch2-trailing-upstream-keeps-a-follower-from-starting`.

**How it showed.** While writes went on, it answered none of 89 lookups in 45 s.

**Cause.** Two fixes caused it: 3d8dc502 and 1c3c1a24. A starting follower waits for the witnesses' last round, and each survey moved that round on.

**Fix.** An earlier run can have served only what existed before this one. So an epoch's first complete survey sets the round, and later ones only lower it or rule it out. Also, a follower no longer waits for an upstream to show a saved round that its own floor has reached.

**Test.** `TestAFollowerStartsBehindUpstreamsThatTrailABusyLog`, and the cases with a floor in `TestAFollowerWithANewOrOldDirectoryDoesNotPassOverTheWitnessesLastRound`.
