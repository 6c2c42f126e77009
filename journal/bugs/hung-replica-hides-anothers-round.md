# One replica that hangs hides from a check the round that another serves

**Found by** a model acting as tester of the final fixes. 0.6.0 passes such a loss too, since it does not ask.

**How it shows.** A record gives up a witnessed round. One replica serves it at once, and another hangs on tiles. `trustee check` passes after 10 s, with no warning.

**Cause.** [The first fix](replicas-count-for-less-than-sources.md) is incomplete: all replicas share one pool and one limit of time, which the first uses up.

**Fix.** A check no longer asks the replicas on the side, and so no longer takes their silence for a pass: see [one rule for the head](../one-head-rule.md). It passes a cut only if the trustee types it, says which entries may be lost, and names the replicas that were not read. One that is given as a `--source` is read like any other.

**Test.** `TestNoReplicaIsReadUnbiddenAndNoneHidesAnothersRound`.
