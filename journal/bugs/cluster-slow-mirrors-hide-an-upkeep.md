# Slow mirrors never told restored replicas of an upkeep

**Found by** a model acting as tester of the fixes to the cluster.

**How it showed.** Replaced witnesses that were never told still ran, all replicas were restored from before that upkeep, and the mirrors took 2.5 s. RDAP gave an old state for good.

**Cause.** A survey gave the mirrors 2 s, and took their silence for "no record follows the fence".

**Fix.** A survey says when that is unknown. A start and the catch-up loop then wait up to 20 s, and a replica that still cannot tell keeps asking and vouches for nothing. The record is remembered for the leader's surveys, which stay short, or hung mirrors would delay the upkeep that replaces them.

**Test.** `TestReplacedWitnessesHideNoUpkeepThatASlowMirrorShows`.

**Cost.** If all replicas start in a fenced epoch while most mirrors hang, reads begin 20 s later.
