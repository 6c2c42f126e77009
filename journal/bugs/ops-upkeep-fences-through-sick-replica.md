# An upkeep through a replica with no leader fenced the epoch, and then failed

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The replica's disk was full, and the other two served. After the upkeep, no write was saved.

**Cause.** The replica's log was first compared with the head after the fence, and nothing asked whether it had a leader.

**Fix.** Before the fence, the replica must name a leader and hold as many entries as the live head.

**Left.** A replica that fails after the fence still needs another run, with another `--replica`.

**Test.** `TestUpkeepThatCouldNotFinishFencesNothing`, in the scene "a replica that has no leader", seen failing.

**Cost.** Such an upkeep waits 5 s for an election before it is refused.
