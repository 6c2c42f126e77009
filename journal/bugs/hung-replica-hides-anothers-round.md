# One replica that hangs hides from a check the round that another serves (open)

**Found by** a model acting as tester of the final fixes. 0.6.0 passes such a loss too, since it does not ask.

**How it shows.** A record gives up a witnessed round. One replica serves it at once, and another hangs on tiles. `trustee check` passes after 10 s, with no warning.

**Cause.** [The first fix](replicas-count-for-less-than-sources.md) is incomplete: all replicas share one pool and one limit of time, which the first uses up.

**No second fix was attempted**, for want of time. One would ask each replica by itself, all at once.

**Test.** `TestKnownIssueAHungReplicaHidesTheRoundThatAnotherServes` is expected to fail.
